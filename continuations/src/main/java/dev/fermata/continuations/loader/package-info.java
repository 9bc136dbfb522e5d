/**
 * Turns class files into a program that can be suspended, or into a list of problems. Start at
 * {@link dev.fermata.continuations.loader.Loader}, which names the passes in their order.
 *
 * <p>The loader guards against mistakes. It is no sandbox: deploying is an administrator's right.
 */
package dev.fermata.continuations.loader;
