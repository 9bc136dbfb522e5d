/**
 * What replicas need of a disk, and the seal on each record that they put there. A node backs
 * {@link Disk} with RocksDB, and a simulation with memory.
 */
package dev.fermata.replication.disk;
