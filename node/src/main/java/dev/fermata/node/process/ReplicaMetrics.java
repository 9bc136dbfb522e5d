package dev.fermata.node.process;

import static java.util.Objects.requireNonNull;

import dev.fermata.replication.host.ReplicaEvent;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** Counts the events of a node's replicas, for Prometheus. Any lane may call it. */
final class ReplicaMetrics implements Consumer<ReplicaEvent> {
  private final Map<ReplicaEvent, Counter> counters = new EnumMap<>(ReplicaEvent.class);

  ReplicaMetrics(MeterRegistry registry) {
    for (var event : ReplicaEvent.values()) {
      counters.put(
          event,
          Counter.builder("fermata.replica.events")
              .description("Changes of members, copies of state and proofs of disks, by kind")
              .tag("event", event.name().toLowerCase(Locale.ROOT))
              .register(registry));
    }
  }

  @Override
  public void accept(ReplicaEvent event) {
    requireNonNull(counters.get(event)).increment();
  }
}
