package dev.fermata.node.calls;

/**
 * Learns how many calls an HTTP/2 connection to one address may carry in total. Some servers send
 * GOAWAY after a fixed number and drop the calls in flight, which loses at-most-once calls. Once
 * that has been seen, connections are retired at half that number.
 */
final class StreamLimit {
  /** A GOAWAY after fewer calls than this is ignored: the server was probably shutting down. */
  private static final int MIN_LIMIT = 100;

  private int calls = Integer.MAX_VALUE;

  boolean isUsedUpBy(int asked) {
    return asked >= calls;
  }

  void learn(int taken) {
    if (taken >= MIN_LIMIT) {
      calls = taken / 2;
    }
  }
}
