package dev.fermata.core.port;

/**
 * Whether a lane takes on new work. Lateness alone does not tell overload from a JVM that is still
 * loading and compiling its code, but the number of arrivals does: a stall at a modest rate lets
 * few gather. So a late lane goes on admitting until it has used up some leeway, which it earns
 * back only while it is punctual.
 */
public final class Admission {
  private static final long MOST_LAG_MILLIS = 40;

  /** No compiler accounts for this. A few workflows that are heavy enough can. */
  private static final long HOPELESS_LAG_MILLIS = 2_000;

  /** A start asks twice, at the desk and at its home. Once warm, this is half a second's work. */
  private static final int MOST_LEEWAY = 600;

  /** Slowly, or each lull in a long overload would let in another burst. */
  private static final long MILLIS_TO_EARN_ONE = 20;

  private final Loop loop;
  private long leeway = MOST_LEEWAY;
  private long earnedUntil;

  public Admission(Loop loop) {
    this.loop = loop;
    this.earnedUntil = loop.millis();
  }

  /**
   * Whether to take one more start.
   *
   * @param slow the caller has a sign of its own that work is late
   */
  public boolean admits(boolean slow) {
    long earned = (loop.millis() - earnedUntil) / MILLIS_TO_EARN_ONE;
    earnedUntil += earned * MILLIS_TO_EARN_ONE;
    if (!slow && loop.lagMillis() <= MOST_LAG_MILLIS) {
      leeway = Math.min(leeway + earned, MOST_LEEWAY);
      return true;
    }
    if (leeway == 0 || loop.lagMillis() >= HOPELESS_LAG_MILLIS) {
      return false;
    }
    leeway--;
    return true;
  }
}
