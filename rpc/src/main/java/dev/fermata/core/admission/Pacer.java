package dev.fermata.core.admission;

import dev.fermata.core.port.Loop;

/** Spaces out the starts at one gate. One that was let in late takes no time from the next. */
public final class Pacer {
  private final Loop loop;
  private final long slackMillis;
  private double lastDueMillis = Double.NEGATIVE_INFINITY;

  /**
   * @param slackMillis how late a start may be for that
   */
  public Pacer(Loop loop, long slackMillis) {
    this.slackMillis = slackMillis;
    this.loop = loop;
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
    double earliest = now - slackMillis;
    lastDueMillis = Math.clamp(lastDueMillis + gapMillis, earliest, now);
  }
}
