package dev.fermata.core.worker.calls;

import dev.fermata.core.port.Loop;
import java.util.function.BooleanSupplier;

/**
 * Judges whether calls were granted too long ago to be sent. A request gets twice the time of the
 * slowest recent one, so that a log which is always slow still lets calls go.
 */
final class GrantTimer {
  private final Loop loop;
  private long slowestMillis;
  private long slowestEndedAt;

  GrantTimer(Loop loop) {
    this.loop = loop;
  }

  /** Begins to time a request. Once it is answered, the result says whether that came too late. */
  BooleanSupplier start() {
    var timings = loop.timings().workflow();
    long askedAt = loop.millis();
    if (askedAt - slowestEndedAt > timings.slowGrantMemoryMillis) {
      slowestMillis = 0;
    }
    long allowedMillis = Math.max(timings.freshGrantMillis, 2 * slowestMillis);
    return () -> {
      long tookMillis = loop.millis() - askedAt;
      if (tookMillis > slowestMillis) {
        slowestMillis = tookMillis;
        slowestEndedAt = loop.millis();
      }
      return tookMillis > allowedMillis;
    };
  }
}
