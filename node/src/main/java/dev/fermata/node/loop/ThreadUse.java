package dev.fermata.node.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** The part of the time in which one thread has lately been computing. Only that thread uses it. */
final class ThreadUse {
  /** The weight of the latest sample in the moving average. */
  private static final double WEIGHT = 0.5;

  private final ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
  private long sampledAtNanos = System.nanoTime();
  private long usedNanos;
  private double use;

  void sample() {
    long now = System.nanoTime();
    long used = clocks.getCurrentThreadCpuTime();
    double latest = (double) (used - usedNanos) / Math.max(1, now - sampledAtNanos);
    use += WEIGHT * (Math.min(1, latest) - use);
    sampledAtNanos = now;
    usedNanos = used;
  }

  double value() {
    return use;
  }
}
