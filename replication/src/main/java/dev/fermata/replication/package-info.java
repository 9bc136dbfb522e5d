/**
 * Raft groups behind the log port. Knows nothing of tuples.
 *
 * <p>Start at {@link Replicas}, which runs one {@code Replica} for each group. MicroRaft (in {@code
 * Engine}) decides terms, votes, conflicts and commits. It trusts every disk and has bugs of its
 * own, so it hears and says nothing except through the {@code Guard}, which enforces each {@link
 * Rule}. The entries themselves live in a {@code DurableLog} and the state in a {@code StateStore},
 * both on a {@link dev.fermata.replication.disk.Disk} that is never waited for. Where the machine
 * allows, only the leader runs it, and followers take what it saves ({@code Arrears}).
 */
package dev.fermata.replication;
