package dev.fermata.core.worker.calls;

import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.HomeRequestOrBuilder;
import dev.fermata.core.schema.HomeResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Judges whether calls were granted too long ago to be sent.
 *
 * <p>A grant is as old as its round trip at most, less the time for which its home held it. That
 * has a fixed limit. The time at the home is limited too, since a home that was frozen or cut off
 * may have been replaced. But a log that is always slow must let calls go, so a round trip may take
 * twice as long as the slowest recent one.
 *
 * <p>A network or a lane that is always slow must let calls go too. So the fixed limit is lifted
 * for a home once all of its grants have missed it for a long time, until one meets it again.
 */
final class GrantTimer {
  /** The slowest link over which a large grant is still fresh. */
  private static final int BYTES_PER_MILLI = 128;

  private final Loop loop;
  private final Map<Integer, Long> lateSinceByShard = new HashMap<>();
  private long slowestMillis;
  private long slowestEndedAt;

  GrantTimer(Loop loop) {
    this.loop = loop;
  }

  /** Begins to time a request. Once it is answered, the result says whether that came too late. */
  Predicate<HomeResponse> start(int shard, HomeRequestOrBuilder request) {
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
      boolean isLate = lateMillis > 0 && lateMillis > transferMillis(request, response);
      return (givesCalls(response) && isUnusual(shard, isLate)) || tookMillis > allowedMillis;
    };
  }

  private static boolean givesCalls(HomeResponse response) {
    return response.getAppended().getCallsCount() + response.getSends().getIntentsCount() > 0;
  }

  /** Notes a grant, and says whether it is late though those of its home are not always so. */
  private boolean isUnusual(int shard, boolean isLate) {
    if (!isLate) {
      lateSinceByShard.remove(shard);
      return false;
    }
    long since = lateSinceByShard.computeIfAbsent(shard, _ -> loop.millis());
    return loop.millis() - since < loop.timings().workflow().slowGrantMemoryMillis;
  }

  private static int transferMillis(HomeRequestOrBuilder request, HomeResponse response) {
    return (request.getAppend().getSerializedSize() + response.getSerializedSize())
        / BYTES_PER_MILLI;
  }
}
