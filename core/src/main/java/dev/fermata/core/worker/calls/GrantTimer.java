package dev.fermata.core.worker.calls;

import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.HomeRequestOrBuilder;
import dev.fermata.core.schema.HomeResponse;
import java.util.function.Predicate;

/**
 * Judges whether calls were granted too long ago to be sent.
 *
 * <p>A grant is as old as its round trip at most, less the time for which its home held it. That
 * has a fixed limit. The time at the home is limited too, since a home that was frozen or cut off
 * may have been replaced. But a log that is always slow must let calls go, so a round trip may take
 * twice as long as the slowest recent one.
 */
final class GrantTimer {
  /** The slowest link over which a large grant is still fresh. */
  private static final int BYTES_PER_MILLI = 128;

  private final Loop loop;
  private long slowestMillis;
  private long slowestEndedAt;

  GrantTimer(Loop loop) {
    this.loop = loop;
  }

  /** Begins to time a request. Once it is answered, the result says whether that came too late. */
  Predicate<HomeResponse> start(HomeRequestOrBuilder request) {
    var timings = loop.timings().workflow();
    long askedAt = loop.millis();
    if (askedAt - slowestEndedAt > timings.slowGrantMemoryMillis) {
      slowestMillis = 0;
    }
    long allowedMillis = Math.max(timings.freshGrantMillis, 2 * slowestMillis);
    return response -> {
      long tookMillis = loop.millis() - askedAt;
      if (tookMillis > slowestMillis) {
        slowestMillis = tookMillis;
        slowestEndedAt = loop.millis();
      }
      long lateMillis = tookMillis - response.getHeldMillis() - timings.freshGrantMillis;
      return tookMillis > allowedMillis
          || (lateMillis > 0 && lateMillis > transferMillis(request, response));
    };
  }

  private static int transferMillis(HomeRequestOrBuilder request, HomeResponse response) {
    return (request.getAppend().getSerializedSize() + response.getSerializedSize())
        / BYTES_PER_MILLI;
  }
}
