/**
 * One replica of a shard: its part of the {@code space}, the {@code home} of some workflows and a
 * store of JARs, behind one log and one clock. Start at {@link dev.fermata.core.shard.Shard}. A
 * {@code Splitter} runs the shard's leader, and hands half of its keys to a new shard when the
 * cluster is resharded.
 */
package dev.fermata.core.shard;
