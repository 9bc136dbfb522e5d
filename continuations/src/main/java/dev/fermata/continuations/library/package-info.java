/**
 * Stand-ins that the loader puts in place of JDK calls, so that everyday Java gives the same result
 * in every JVM and can be saved without looking inside the JDK's objects. Programs cannot name
 * these classes. Start at {@link dev.fermata.continuations.library.StandsIn}.
 */
package dev.fermata.continuations.library;
