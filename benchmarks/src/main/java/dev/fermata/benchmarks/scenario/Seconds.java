package dev.fermata.benchmarks.scenario;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.WorkflowHistory;
import dev.fermata.verification.plot.Latency;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Prints a time second by second, since a p99 of the whole does not say when its waits were. */
final class Seconds {
  private Seconds() {}

  /** For each second, how many of these were acknowledged in it, and the p99 of their waits. */
  static void say(
      List<WorkflowHistory> purchases,
      Window time,
      ToLongFunction<WorkflowHistory> waitMicros,
      Scorecard card) {
    var bySecond =
        purchases.stream()
            .filter(it -> it.outcome().filter(ack -> time.contains(ack.seenAt())).isPresent())
            .collect(
                groupingBy(
                    it -> (it.outcome().orElseThrow().seenAt() - time.beganAt()) / 1_000_000,
                    TreeMap::new,
                    toList()));
    card.say(
        bySecond.values().stream()
            .map(acked -> Latency.of(acked.stream().mapToLong(waitMicros)))
            .map(waits -> "%d/%.0f".formatted(waits.count(), waits.p99()))
            .collect(joining(" ", "  each second's acks/p99 in ms: ", "")));
  }
}
