package dev.fermata.benchmarks.peers;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.util.stream.LongStream;

/**
 * A new virtual machine gets each page from its host when that is first touched, which is slow. The
 * system that is measured first would pay that for all, in its heap and in the cache of its files.
 */
final class FreshMemory {
  private static final long MAX_BYTES = 32L << 30;
  private static final long PIECE_BYTES = 256L << 20;

  private FreshMemory() {}

  /** Touches up to a third of the free memory, and gives it back. */
  static void preTouch() {
    long free =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getFreeMemorySize();
    try (var arena = Arena.ofShared()) {
      LongStream.range(0, Math.min(MAX_BYTES, free / 3) / PIECE_BYTES)
          .parallel()
          .forEach(_ -> arena.allocate(PIECE_BYTES).fill((byte) 1));
    }
  }
}
