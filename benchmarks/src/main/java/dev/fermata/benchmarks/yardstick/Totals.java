package dev.fermata.benchmarks.yardstick;

import dev.fermata.benchmarks.purchase.Costs;
import java.util.Locale;
import java.util.Map;

/** What a cluster has done and spent in some time. */
record Totals(double seconds, double purchases, Map<String, Double> costs) {
  /** All threads but the compilers, whose work ends once a node is warm. */
  static final String CPU = "cpuMicros";

  static String cpuOf(ProcessThreads.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT) + "CpuMicros";
  }

  Totals since(Totals before) {
    var spent = new Costs(costs).since(new Costs(before.costs)).totals();
    return new Totals(seconds - before.seconds, purchases - before.purchases, spent);
  }

  double rate() {
    return purchases / seconds;
  }

  double perPurchase(String cost) {
    return costs.getOrDefault(cost, 0.0) / purchases;
  }
}
