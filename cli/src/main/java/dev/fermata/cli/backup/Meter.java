package dev.fermata.cli.backup;

import dev.fermata.cli.options.Output;
import java.time.Duration;
import java.util.function.LongConsumer;

/** Counts bytes, and prints the progress every two seconds. */
final class Meter implements LongConsumer {
  private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(2);

  private final long beganAt = System.nanoTime();
  private long toldAt = beganAt;
  private long bytes;

  @Override
  public synchronized void accept(long more) {
    bytes += more;
    if (System.nanoTime() - toldAt > BETWEEN_REPORTS.toNanos()) {
      toldAt = System.nanoTime();
      Output.tell("%s...", this);
    }
  }

  @Override
  public synchronized String toString() {
    return "%.1f MB in %.1f s".formatted(bytes / 1e6, (System.nanoTime() - beganAt) / 1e9);
  }
}
