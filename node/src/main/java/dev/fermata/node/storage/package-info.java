/**
 * A node's data folder: a log that all its replicas share, a RocksDB for the state of each, and a
 * few small files of its own. Start at {@link Storage}. It knows keys and bytes; what they mean is
 * up to {@code replication}.
 */
package dev.fermata.node.storage;
