package dev.fermata.node.calls;

/**
 * Learns how many calls an HTTP/2 connection to one address may carry in total. Some servers send
 * GOAWAY after a fixed number and drop the calls in flight, which loses at-most-once calls. So a
 * connection is retired before the usual number, or at half of a lower one that has been seen.
 */
final class StreamLimit {
  /** A GOAWAY after fewer calls may be a shutdown, so it counts only if its number recurs. */
  private static final int MIN_LIMIT = 100;

  /** Below the 1,000 that nginx allows by default. */
  private static final int FIRST_LIMIT = 900;

  private int calls = FIRST_LIMIT;
  private int lastTaken;

  boolean isUsedUpBy(int asked) {
    return asked >= calls;
  }

  /** Whether a connection that has carried so many calls has a quarter left at most. */
  boolean isNearlyUsedUpBy(int asked) {
    return asked >= calls - calls / 4;
  }

  /** To be called once for a connection whose GOAWAY has refused calls, after it took so many. */
  void learn(int taken) {
    if (taken >= MIN_LIMIT || (taken > 0 && taken == lastTaken)) {
      calls = Math.max(1, taken / 2);
    }
    lastTaken = taken;
  }
}
