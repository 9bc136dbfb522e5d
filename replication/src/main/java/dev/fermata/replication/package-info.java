/**
 * Implements the log port with Raft groups. It does not depend on what the commands mean.
 *
 * <p>Start at {@link Replicas}, which runs one {@code Replica} for each group. MicroRaft (in {@code
 * microraft}) decides terms, votes, conflicts and commits. It trusts every disk and has bugs of its
 * own, so all its messages pass through the {@code Guard}, which enforces each {@link
 * dev.fermata.replication.host.Rule}. Where the state machine allows, only the leader applies
 * commands, and followers write the diffs that it saves ({@code UnappliedEntries}).
 *
 * <p>A replica's <em>standing</em> is <em>proven</em> if its disk is known to hold all that it ever
 * acknowledged, <em>lost</em> if the disk is known not to, and <em>unproven</em> otherwise. A
 * <em>start</em> is a random id for one run of a replica, and a <em>round</em> numbers that run's
 * messages.
 *
 * <p>Builds on {@code store}, which keeps the entries and the state, and on {@code host}.
 */
package dev.fermata.replication;
