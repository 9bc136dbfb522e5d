/**
 * One replica of a shard: its part of the {@code space}, the {@code home} of some workflows and a
 * shelf of programs, behind one log and one clock. Start at {@link dev.fermata.core.shard.Shard}.
 */
package dev.fermata.core.shard;
