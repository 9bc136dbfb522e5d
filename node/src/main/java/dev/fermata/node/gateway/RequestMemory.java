package dev.fermata.node.gateway;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides the heap that a node's HTTP clients may make it hold. Callers without a token have shares
 * of their own, so they cannot crowd out the others. All lanes share one instance.
 */
public final class RequestMemory {
  /** What one connection with TLS can hold in buffers and tables, apart from its requests. */
  private static final int CONNECTION_BYTES = 128 << 10;

  /** A limit in bytes that any lane may draw on. */
  static final class Budget {
    private final AtomicLong left;

    Budget(long bytes) {
      left = new AtomicLong(bytes);
    }

    /** Takes the bytes if any are left, so that no request is too large to be served ever. */
    boolean take(long bytes) {
      if (left.getAndAdd(-bytes) > 0) {
        return true;
      }
      giveBack(bytes);
      return false;
    }

    void giveBack(long bytes) {
      left.addAndGet(bytes);
    }
  }

  /** For requests that have arrived whole, until they are answered. */
  final Budget openRequests;

  final Budget openRequestsOfStrangers;

  private final long heapBytes;
  private final long laneBytes;

  public RequestMemory(long heapBytes, int lanes) {
    this.heapBytes = heapBytes;
    laneBytes = heapBytes / lanes;
    openRequests = new Budget(heapBytes / 4);
    openRequestsOfStrangers = new Budget(heapBytes / 8);
  }

  /** A lane's limit for unread responses and the heads of unfinished requests. */
  long heldBytes() {
    return Math.clamp(Math.min(heapBytes / 16, laneBytes / 6), 32 << 20, 256 << 20);
  }

  /** A lane's limit for the unfinished bodies of requests that need no token. */
  long bodyBytesOfStrangers() {
    return Math.clamp(laneBytes / 16, 8 << 20, 128 << 20);
  }

  /** A lane's limit for connections on which no token has been shown. */
  int connectionsOfStrangers() {
    return Math.clamp(laneBytes / 8 / CONNECTION_BYTES, 128, 4_096);
  }
}
