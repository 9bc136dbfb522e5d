package dev.fermata.benchmarks.purchase;

import dev.fermata.verification.driver.Rig;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the nodes of a local cluster have done so far, summed over all of them. Counts are steadier
 * than times, so they show what a change did even on a busy machine.
 */
public record Costs(Map<String, Double> totals) {
  private record Counter(String name, String metric) {}

  public static final String ALLOCATED = "allocatedBytes";

  private static final String WRITTEN = "diskBytesWritten";
  private static final List<Counter> COUNTERS =
      List.of(
          new Counter(ALLOCATED, "fermata_allocated_bytes_total"),
          new Counter("commands", "fermata_commands_total"),
          new Counter("logBytes", "fermata_log_written_bytes_total"),
          new Counter("fsyncs", "fermata_log_syncs_total"),
          new Counter("packets", "fermata_packets_sent_total"),
          new Counter("socketWrites", "fermata_peer_writes_total"),
          new Counter("peerBytes", "fermata_peer_sent_bytes_total"));

  public static Costs of(Rig rig) {
    var totals = new LinkedHashMap<String, Double>();
    totals.put(WRITTEN, (double) rig.processes().writtenBytes());
    totals.putAll(countersIn(rig.urls().stream().map(rig::metricsOf)));
    return new Costs(totals);
  }

  /** Adds up the counters in each node's page of metrics. */
  public static Map<String, Double> countersIn(Stream<String> pages) {
    var totals = new LinkedHashMap<String, Double>();
    for (var page : pages.toList()) {
      var lines = page.lines().toList();
      for (var counter : COUNTERS) {
        for (var line : lines) {
          if (line.startsWith(counter.metric() + " ")) {
            double value = Double.parseDouble(line.substring(counter.metric().length()));
            totals.merge(counter.name(), value, Double::sum);
          }
        }
      }
    }
    return totals;
  }

  public Costs since(Costs before) {
    var difference = new LinkedHashMap<>(totals);
    difference.replaceAll((name, total) -> total - before.totals.getOrDefault(name, 0.0));
    return new Costs(difference);
  }

  public double writtenBytes() {
    return totals.getOrDefault(WRITTEN, 0.0);
  }

  public void addTo(Scorecard card, long purchases) {
    totals.forEach((name, total) -> card.note(name + "PerPurchase", total / purchases));
  }
}
