/**
 * What replicas need of a disk, and the checksum on each record that they store. Start at {@link
 * Disk}, which a node implements with RocksDB and a simulation with memory.
 */
package dev.fermata.replication.disk;
