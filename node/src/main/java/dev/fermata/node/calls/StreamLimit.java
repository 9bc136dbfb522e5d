package dev.fermata.node.calls;

/**
 * How many calls one HTTP/2 connection to an address may carry in all. Some servers say goodbye
 * after so many, and drop those that are on their way. A once call is then lost with nothing at
 * fault, so from then on we leave well before they would.
 */
final class StreamLimit {
  /** A server that took even fewer was probably stopping. */
  private static final int LEAST = 100;

  private int calls = Integer.MAX_VALUE;

  boolean isUsedUpBy(int asked) {
    return asked >= calls;
  }

  void learn(int taken) {
    if (taken >= LEAST) {
      calls = taken / 2;
    }
  }
}
