/**
 * One shard's side of the space.
 *
 * <p>{@link Space} is the replicated half. It grants {@link Holds} by the rule in {@link Escrow},
 * applies their deltas to the channels, and keeps the {@link RecentDeltas} that snapshots undo.
 *
 * <p>{@link SpaceLeader} is the half that lives in a leader's memory: it answers matches ({@link
 * Finder}), checks and reads ({@link Readers}), wakes blocked takes ({@link Watchers}), shares out
 * hot tuples ({@link Turns}), has indexes built ({@link Indexer}) and asks about old holds ({@link
 * Inquiries}). Losing it costs time and nothing else. Neither half knows what a workflow is, beyond
 * a name.
 */
package dev.fermata.core.space;
