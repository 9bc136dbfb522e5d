/**
 * A node's data folder: two RocksDB databases that all its replicas share, and a few small files of
 * its own. Start at {@link Storage}. It knows keys and bytes; what they mean is up to {@code
 * replication}.
 */
package dev.fermata.node.storage;
