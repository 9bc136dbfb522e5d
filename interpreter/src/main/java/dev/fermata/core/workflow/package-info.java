/**
 * Runs a {@link Program}'s branches, journals what they could not have computed, and can
 * checkpoint, replay and rewind them. Start at {@link Execution}, and then read {@code
 * Interpreter}. It is pure and synchronous: the space, answers and time are all handed to it.
 *
 * <p>Builds on {@code binding}, {@code matching} and the continuations module.
 */
package dev.fermata.core.workflow;
