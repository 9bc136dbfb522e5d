package dev.fermata.core.admission;

import dev.fermata.core.port.Loop;

/** Spaces out the starts at one gate. One that was let in late takes no time from the next. */
public final class Pacer {
  private final Loop loop;
  private final int burst;
  private double lastDueMillis = Double.NEGATIVE_INFINITY;

  /**
   * @param burst how many may pass at once after a pause, however slow the pace is
   */
  public Pacer(Loop loop, int burst) {
    this.loop = loop;
    this.burst = burst;
  }

  /**
   * @param gapMillis the least time between two starts, which may be 0 or infinite
   */
  public boolean isDue(double gapMillis) {
    return gapMillis == 0
        || (gapMillis != Double.POSITIVE_INFINITY && lastDueMillis + gapMillis <= loop.millis());
  }

  public void passed(double gapMillis) {
    double now = (double) loop.millis();
    double late = 2.0 * loop.timings().admission().limitStepMillis;
    double earliest = now - (burst > 1 ? Math.max(late, (burst - 1) * gapMillis) : late);
    lastDueMillis = Math.clamp(lastDueMillis + gapMillis, earliest, now);
  }
}
