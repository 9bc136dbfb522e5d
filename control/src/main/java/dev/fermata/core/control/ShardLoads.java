package dev.fermata.core.control;

import dev.fermata.core.rpc.Groups;
import java.util.HashMap;
import java.util.Map;

/**
 * Turns the request rates that shards' leaders report into the weights by which leads and replicas
 * are placed. A weight is a whole multiple of the median shard's rate. Weights are kept in the
 * view, so that a new control leader, which has no rates yet, moves nothing.
 */
final class ShardLoads {
  /** Rates are averaged over about this many rounds, so that a burst moves nothing. */
  static final int ROUNDS_AVERAGED = 20;

  /** A few percent of what one lane can serve. Differences below it are not worth a move. */
  static final double MIN_UNIT_REQUESTS_PER_SECOND = 500;

  /**
   * How far a shard's share must be from its weight to change it. The excess over 0.5 is
   * hysteresis.
   */
  private static final double MIN_DIFFERENCE = 0.75;

  private final Map<Integer, Double> averages = new HashMap<>();
  private long rounds;

  /**
   * Takes one round of rates by group. A group that is missing has no leader, and keeps its
   * average. Returns whether it is time to {@link #enterInto} a view.
   */
  boolean observe(Map<Integer, Integer> requestsPerSecond) {
    requestsPerSecond.forEach(
        (group, rate) ->
            averages.merge(
                group, (double) rate, (old, now) -> old + (now - old) / ROUNDS_AVERAGED));
    return ++rounds % ROUNDS_AVERAGED == 0;
  }

  /**
   * Updates the weights that no longer fit. A nearly idle cluster keeps those from its last busy
   * time.
   */
  void enterInto(ViewBuilder draft) {
    averages.keySet().removeIf(group -> group == Groups.CONTROL || draft.isPending(group));
    double[] rates = averages.values().stream().mapToDouble(rate -> rate).sorted().toArray();
    if (rates.length == 0 || rates[rates.length - 1] < MIN_UNIT_REQUESTS_PER_SECOND) {
      return;
    }
    double unit = Math.max(MIN_UNIT_REQUESTS_PER_SECOND, rates[(rates.length - 1) / 2]);
    averages.forEach(
        (group, rate) -> {
          double share = Math.max(1, rate / unit);
          // The threshold grows with the share, as the noise does.
          if (Math.abs(share - draft.weight(group)) > Math.max(MIN_DIFFERENCE, share / 4)) {
            draft.setWeight(group, (int) Math.round(share));
          }
        });
  }
}
