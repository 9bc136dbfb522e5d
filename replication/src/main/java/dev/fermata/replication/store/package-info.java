/**
 * One replica's storage, written asynchronously: its entries in a {@link DurableLog}, and its state
 * machine's data in a {@link StateStore}. {@link Recovery} checks both after a start, and a {@link
 * CopyReceiver} replaces a state that is too far behind.
 *
 * <p>This package does not depend on MicroRaft, or on who leads.
 */
package dev.fermata.replication.store;
