/**
 * One replica of a shard: its part of the {@code space}, the {@code home} of some workflows and a
 * shelf of programs, behind one log and one clock. Start at {@link dev.fermata.core.shard.Shard}. A
 * {@code Splitter} runs its leader, and hands half of its keys to a new shard when asked to.
 */
package dev.fermata.core.shard;
