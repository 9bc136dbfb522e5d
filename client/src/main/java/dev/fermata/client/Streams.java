package dev.fermata.client;

import java.io.IOException;

/**
 * Counts the requests that are open on one connection. The JDK does not tell how many its peer
 * allows, so that is learned from its refusals.
 */
final class Streams {
  private int open;
  private int limit = Integer.MAX_VALUE;

  synchronized boolean tryOpen() {
    if (open >= limit) {
      return false;
    }
    open++;
    return true;
  }

  /** The limit is forgotten once nothing is open, since it may have been learned too low. */
  synchronized void close() {
    if (--open == 0) {
      limit = Integer.MAX_VALUE;
    }
  }

  /** Whether a request was not sent for lack of a stream. The JDK says so only in words. */
  synchronized boolean isRefusal(Throwable failure) {
    boolean isRefusal =
        failure instanceof IOException
            && "too many concurrent streams".equals(failure.getMessage());
    if (isRefusal) {
      limit = Math.min(limit, Math.max(1, open - 1));
    }
    return isRefusal;
  }
}
