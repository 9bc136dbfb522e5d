/**
 * Adapts MicroRaft to a loop: its clock, executor, store and messages. Start at {@link Engine}.
 *
 * <p>Builds on {@code store} and {@code host}. It enforces none of the guard's rules.
 */
package dev.fermata.replication.microraft;
