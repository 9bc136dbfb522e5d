/**
 * The half of a shard's space that lives in its leader's memory. Losing it costs time and nothing
 * else.
 *
 * <p>Start at {@link SpaceLeader}. It answers matches ({@link MatchFinder}), checks and reads
 * ({@link SnapshotReader}), wakes blocked takes ({@link Watchers}), shares out hot tuples ({@link
 * ConflictQueue}), has indexes built ({@link Indexer}) and asks about old holds ({@link
 * InDoubtResolver}).
 */
package dev.fermata.core.space.leader;
