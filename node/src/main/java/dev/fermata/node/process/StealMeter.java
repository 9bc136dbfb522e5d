package dev.fermata.node.process;

import dev.fermata.node.loop.CpuTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;

/**
 * Measures the share of time that a virtual machine's host gives to others while this machine wants
 * to run, which Linux calls steal. It comes in pauses of some milliseconds. They lengthen the
 * slowest commits, but hardly move the means and medians that the other indicators are.
 */
final class StealMeter {
  private static final Path STAT = Path.of("/proc/stat");
  private static final Duration PERIOD = Duration.ofMillis(500);

  /**
   * A busier machine is not set aside for it. It still does most of its work, and two peers that
   * are as busy have no room for half of that each.
   */
  private static final double MAX_BUSY_SHARE = 0.4;

  /** How much the latest period counts in the moving average, so that a burst moves no lead. */
  private static final double WEIGHT = 0.125;

  private long total;
  private long stolen;
  private long busy;
  private double stolenShare;
  private double busyShare;

  /**
   * Reports thousandths, and whether the machine has time to spare, from a thread of its own.
   * Reports nothing where Linux's file is missing.
   */
  static void start(BiConsumer<Integer, Boolean> report) {
    if (Files.isReadable(STAT)) {
      Thread.ofPlatform().name("steal-meter").daemon().start(() -> new StealMeter().run(report));
    }
  }

  private void run(BiConsumer<Integer, Boolean> report) {
    while (true) {
      try (var lines = Files.newBufferedReader(STAT)) {
        report.accept(add(String.valueOf(lines.readLine())), hasTimeToSpare());
      } catch (IOException | NumberFormatException unreadable) {
        // A node that is out of descriptors, for example, is not blamed for it.
        report.accept(0, true);
      }
      LockSupport.parkNanos(PERIOD.toNanos());
    }
  }

  /** Takes the file's first line, and returns the moving average in thousandths. */
  int add(String line) {
    var times = CpuTimes.parse(line);
    if (times.total() == 0) {
      return 0;
    }
    long newTotal = times.total();
    long newStolen = times.stolen();
    long newBusy = newTotal - newStolen - times.idle();
    if (total > 0 && newTotal > total) {
      double period = newTotal - total;
      stolenShare += WEIGHT * (Math.clamp((newStolen - stolen) / period, 0, 1) - stolenShare);
      busyShare += WEIGHT * (Math.clamp((newBusy - busy) / period, 0, 1) - busyShare);
    }
    total = newTotal;
    stolen = newStolen;
    busy = newBusy;
    return (int) Math.round(1_000 * stolenShare);
  }

  boolean hasTimeToSpare() {
    return busyShare <= MAX_BUSY_SHARE;
  }
}
