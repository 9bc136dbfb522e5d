/**
 * The part of a shard's space that lives in its leader's memory. None of it is replicated, and the
 * next leader can rebuild it.
 *
 * <p>Start at {@link SpaceLeader}. It answers matches ({@link MatchFinder}), serves checks and
 * reads ({@link SnapshotReader}), wakes blocked takes ({@link Watchers}), orders contenders for hot
 * tuples ({@link ConflictQueue}), builds indexes ({@link Indexer}) and resolves in-doubt holds
 * ({@link InDoubtResolver}).
 */
package dev.fermata.core.space.leader;
