/**
 * Durable continuations for plain Java: loads a program so that its methods can stop at a wait, be
 * saved as bytes, and go on in another JVM. Start at {@link dev.fermata.continuations.Suspendable}.
 *
 * <p>The <em>host</em> is whoever runs programs. It names the methods that wait and decides what
 * waiting means; this module knows nothing of tuples. Each package uses only those above it:
 *
 * <ul>
 *   <li>{@code runtime}: continuations, and the frames and budget that rewritten code calls on
 *   <li>{@code library}: repeatable, savable stand-ins for parts of the JDK
 *   <li>{@code codec}: checkpoints and copies
 *   <li>{@code loader}: checks and rewrites class files
 * </ul>
 */
package dev.fermata.continuations;
