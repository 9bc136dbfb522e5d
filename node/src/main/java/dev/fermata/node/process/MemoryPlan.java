package dev.fermata.node.process;

import dev.fermata.node.storage.Storage;

/**
 * Adds up what a node may take of its container's or machine's memory. The heap, RocksDB and the
 * sockets' buffers have bounds of their own, and the sandboxes get what those leave.
 */
record MemoryPlan(long limitBytes, long heapBytes, int lanes, int sandboxHeapMebibytes) {
  private static final long MIB = 1 << 20;

  /**
   * Compiled code, classes, stacks and the C library's slack. See journal/fitting-a-container.md.
   */
  private static final long JVM_BYTES = 400 * MIB;

  private static final long SANDBOX_JVM_BYTES = 128 * MIB;

  /** What may wait for slow peers, and the buffers of connections that keep up. */
  private static final long BUFFER_BYTES_OF_A_LANE = 80 * MIB;

  /** As many as fit, but at least one, since some workflows can run nowhere else. */
  int sandboxes(int wanted) {
    return Math.clamp((limitBytes - bytesWith(0)) / sandboxBytes(), 1, wanted);
  }

  /** The most that the node takes with this many sandboxes, if everything peaks at once. */
  long bytesWith(int sandboxes) {
    long collectorBytes = heapBytes / 25;
    return heapBytes
        + collectorBytes
        + JVM_BYTES
        + Storage.memoryBytes(heapBytes)
        + lanes * BUFFER_BYTES_OF_A_LANE
        + sandboxes * sandboxBytes();
  }

  private long sandboxBytes() {
    return sandboxHeapMebibytes * MIB + SANDBOX_JVM_BYTES;
  }
}
