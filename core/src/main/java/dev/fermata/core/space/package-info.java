/**
 * One shard's side of the space: the replicated half. Start at {@link Space}. It grants {@link
 * Holds} by the rule in {@link Escrow}, applies their deltas to the channels, and keeps the {@link
 * RecentDeltas} that snapshots undo.
 *
 * <p>It sends nothing, and does not know what a workflow is, beyond a name. Builds on {@code
 * channel}; {@code leader} builds on it, and can change a hold only through the log.
 */
package dev.fermata.core.space;
