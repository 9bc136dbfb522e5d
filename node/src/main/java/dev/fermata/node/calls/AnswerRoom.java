package dev.fermata.node.calls;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The disk space that answers may take, counted for the whole node, since all calls of a shard
 * leave from one lane. The lanes' {@link Spool}s share it. It is thread-safe.
 */
final class AnswerRoom {
  /** The rest of the free space is left to the log and the state. */
  private static final int FREE_SPACE_DIVISOR = 4;

  private final LongSupplier freeBytes;
  private final LongSupplier allowance;
  private final AtomicLong fileBytes = new AtomicLong();
  private final AtomicLong promisedBytes = new AtomicLong();
  private final Map<Object, Long> reservedBy = new HashMap<>();
  private long reservedBytes;

  AnswerRoom(LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
    this.allowance = this::reservableBytes;
  }

  AnswerRoom(LongSupplier freeBytes, LongSupplier allowance) {
    this.freeBytes = freeBytes;
    this.allowance = allowance;
  }

  /** How much the beginnings of answers may take. It asks the file system. */
  long reservableBytes() {
    return freeBytes.getAsLong() / FREE_SPACE_DIVISOR + fileBytes.get() / FREE_SPACE_DIVISOR;
  }

  /** How much their remainders should take at most. It asks the file system. */
  long allowanceBytes() {
    return allowance.getAsLong();
  }

  /**
   * Reserves room for the beginning of an answer. A claimant takes no more than it leaves, so a
   * service that hangs cannot starve the others. Each may always have one call.
   */
  synchronized boolean reserve(Object claimant, long bytes, long reservableBytes) {
    long own = reservedBy.getOrDefault(claimant, 0L);
    if (own > 0 && own + reservedBytes >= reservableBytes) {
      return false;
    }
    reservedBy.put(claimant, own + bytes);
    reservedBytes += bytes;
    return true;
  }

  synchronized void release(Object claimant, long bytes) {
    reservedBy.computeIfPresent(claimant, (_, own) -> own == bytes ? null : own - bytes);
    reservedBytes -= bytes;
  }

  /** What has been promised to the remainders of large answers. */
  long promisedBytes() {
    return promisedBytes.get();
  }

  void addPromised(long bytes) {
    promisedBytes.addAndGet(bytes);
  }

  /** Whether the spools are no larger than the free space that they leave. */
  boolean letsFilesGrow() {
    return fileBytes.get() <= freeBytes.getAsLong();
  }

  void addToFiles(long bytes) {
    fileBytes.addAndGet(bytes);
  }
}
