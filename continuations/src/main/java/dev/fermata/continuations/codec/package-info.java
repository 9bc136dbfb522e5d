/**
 * Checkpoints and copies of a program's objects. Start at {@link
 * dev.fermata.continuations.codec.Codec}.
 *
 * <p>Each savable type has a {@code Shape}. A {@code Walk} turns a graph into steps for a stack
 * machine, the {@code Builder}. The steps go to it directly for a copy, and as bytes for a
 * checkpoint. Nothing recurses on the graph, and nothing reads the private fields of the JDK's
 * objects.
 */
package dev.fermata.continuations.codec;
