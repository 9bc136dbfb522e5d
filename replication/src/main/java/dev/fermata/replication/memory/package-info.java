/**
 * An in-memory disk for simulations, which can crash, lose power, be rolled back and fail. Start at
 * {@link MemoryDisk}.
 */
package dev.fermata.replication.memory;
