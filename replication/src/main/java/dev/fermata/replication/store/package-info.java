/**
 * What one replica keeps on a disk that is never waited for: its entries in a {@link DurableLog},
 * and its machine's state in a {@link StateStore}. {@link Recovery} finds out what they are worth
 * after a start, and a {@link CopyReceiver} replaces a state that is too far behind.
 *
 * <p>Knows nothing of MicroRaft, or of who leads.
 */
package dev.fermata.replication.store;
