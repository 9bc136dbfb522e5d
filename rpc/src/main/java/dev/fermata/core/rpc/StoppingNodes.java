package dev.fermata.core.rpc;

import dev.fermata.core.port.timing.RpcTimings;
import dev.fermata.core.schema.Stopping;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The other nodes that have lately said that they are stopping. A stop lasts as long as its slowest
 * once call, and meanwhile the node answers pings but takes no work. All lanes of a node share
 * this, and only lane 0 changes it.
 */
public final class StoppingNodes {
  private final Map<String, Long> untilMillis = new ConcurrentHashMap<>();
  private volatile long answersUntilMillis = Long.MIN_VALUE;

  void heard(String node, Stopping notice, long nowMillis) {
    untilMillis.values().removeIf(until -> until <= nowMillis);
    untilMillis.put(node, nowMillis + RpcTimings.STOPPING_NOTICE_MILLIS);
    if (notice.getAwaitsAnswers()) {
      answersUntilMillis = nowMillis + RpcTimings.STOPPING_NOTICE_MILLIS;
    }
  }

  boolean has(String node, long nowMillis) {
    var until = untilMillis.get(node);
    return until != null && nowMillis < until;
  }

  boolean awaitAnswers(long nowMillis) {
    return nowMillis < answersUntilMillis;
  }
}
