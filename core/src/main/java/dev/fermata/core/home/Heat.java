package dev.fermata.core.home;

/**
 * Tells a rush for one channel from its usual trade, however brisk that is. The answers for it are
 * imagined to pass one at a time, a little faster than they have lately been coming.
 */
final class Heat {
  /** Fewer answers than this in a millisecond are never a rush. */
  static final double CALM_RATE = 0.5;

  private static final double MEMORY_MILLIS = 2_000;
  private static final int TIMES_THE_USUAL = 2;

  /** What would pass in this time may come together by chance. */
  private static final long SLACK_MILLIS = 8;

  private double recent;
  private long cooledAt;
  private double busyUntil;

  Heat(long now) {
    cooledAt = now;
    busyUntil = now;
  }

  /** Counts an answer, and says whether it is part of a rush. */
  boolean add(long now) {
    double wait = Math.clamp(busyUntil - now, 0, (double) Crowds.SPREAD_MILLIS);
    busyUntil = now + wait + 1 / (CALM_RATE + TIMES_THE_USUAL * recent / MEMORY_MILLIS);
    recent++;
    return wait >= SLACK_MILLIS;
  }

  /** Says whether nothing is left that is worth remembering. */
  boolean cool(long now) {
    recent *= Math.max(0, 1 - (now - cooledAt) / MEMORY_MILLIS);
    cooledAt = now;
    return recent < 1 && busyUntil <= now;
  }
}
