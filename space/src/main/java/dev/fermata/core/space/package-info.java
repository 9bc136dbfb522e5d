/**
 * The replicated state of one shard's space. Start at {@link Space}. It grants {@link Holds} by the
 * rule in {@link Escrow}, applies their deltas to the channels, and keeps the {@link RecentDeltas}
 * that snapshots undo.
 *
 * <p>This package sends nothing, and knows a workflow only by its id. It builds on {@code channel}.
 * The {@code leader} package builds on it, and can change a hold only through the log.
 */
package dev.fermata.core.space;
