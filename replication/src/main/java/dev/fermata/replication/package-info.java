/**
 * Raft groups behind the log port. Knows nothing of tuples.
 *
 * <p>Start at {@link Replicas}, which runs one {@code Replica} for each group. MicroRaft (in {@code
 * Engine}) decides terms, votes, conflicts and commits. It trusts every disk and has bugs of its
 * own, so it hears and says nothing except through the {@code Guard}, which enforces each {@link
 * dev.fermata.replication.host.Rule}. Where the machine allows, only the leader runs it, and
 * followers take what it saves ({@code UnappliedEntries}).
 *
 * <p>Builds on {@code store}, which keeps the entries and the state, and on {@code host}.
 */
package dev.fermata.replication;
