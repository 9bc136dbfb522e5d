package dev.fermata.core.control;

import java.util.HashMap;
import java.util.Map;

/**
 * Estimates how much longer work takes on each machine than on the median one, from the time that
 * their hosts take. It is in the control leader's memory. A new leader takes all machines to be
 * alike until it has watched them, and so moves nothing.
 */
final class MachineSpeeds {
  /** Steal is averaged over about this many rounds, so that a burst moves nothing. */
  private static final int ROUNDS_AVERAGED = 20;

  /** The most that a machine is taken to lose. One that loses more lags, and is set aside. */
  private static final double MAX_STEAL = 0.75;

  private static final class Average {
    double steal;
    int rounds;
  }

  private final Map<String, Average> averages = new HashMap<>();
  private double medianSteal;

  /** Takes one round of reports, in thousandths by node. A node without one is forgotten. */
  void observe(Map<String, Integer> stealPermille) {
    averages.keySet().retainAll(stealPermille.keySet());
    stealPermille.forEach(
        (node, permille) -> {
          var average = averages.computeIfAbsent(node, _ -> new Average());
          average.rounds = Math.min(average.rounds + 1, ROUNDS_AVERAGED);
          average.steal +=
              (Math.clamp(permille / 1e3, 0, MAX_STEAL) - average.steal) / average.rounds;
        });
    double[] all = averages.values().stream().mapToDouble(it -> it.steal).sorted().toArray();
    medianSteal = all.length == 0 ? 0 : all[all.length / 2];
  }

  /** It is 1 for the median machine, and for one that has not been watched for long enough. */
  double slowdown(String node) {
    var average = averages.get(node);
    return average == null || average.rounds < ROUNDS_AVERAGED
        ? 1
        : (1 - medianSteal) / (1 - average.steal);
  }
}
