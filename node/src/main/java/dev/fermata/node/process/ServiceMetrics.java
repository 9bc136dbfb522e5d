package dev.fermata.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.ServiceCensus;
import dev.fermata.core.tuple.Namespace;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Outside calls by service, as the shards that this node leads count them. */
final class ServiceMetrics {
  /** Services beyond this many share one label, since a program may compute service names. */
  private static final int MAX_SERVICES = 200;

  /**
   * @param attempts a counter for each outcome
   */
  private record Service(List<Counter> attempts, Timer calls) {}

  private final MeterRegistry registry;
  private final Collection<Census> censuses;

  private final BoundedLabels<Service> services = new BoundedLabels<>(MAX_SERVICES, this::register);

  /** {@code censuses} is a live view. */
  ServiceMetrics(MeterRegistry registry, Collection<Census> censuses) {
    this.registry = registry;
    this.censuses = censuses;
  }

  void attempted(String service, Monitor.Attempted outcome) {
    services.of(service).attempts.get(outcome.ordinal()).increment();
  }

  void called(String service, long millis) {
    services.of(service).calls.record(millis, MILLISECONDS);
  }

  void prepareEnded(String service, boolean confirmed) {
    Counter.builder("fermata.prepares.ended")
        .description("Prepares at outside services whose ending has been decided")
        .tags(
            "service",
            Namespace.DEFAULT.label(services.labelOf(service)),
            "ending",
            confirmed ? "confirmed" : "released")
        .register(registry)
        .increment();
  }

  void counted(Census census) {
    census.getServicesList().forEach(service -> services.of(service.getService()));
  }

  private Service register(String label) {
    calls(label, "in_flight", ServiceCensus::getInFlight);
    calls(label, "accepted", ServiceCensus::getAccepted);
    calls(label, "waiting", ServiceCensus::getWaiting);
    calls(label, "pending", ServiceCensus::getPending);
    calls(label, "failed", ServiceCensus::getFailed);
    Gauge.builder("fermata.service.backing.off", () -> sum(label, it -> it.getBackingOff() ? 1 : 0))
        .description("Shards that hold this service's calls back, since it keeps failing")
        .tag("service", Namespace.DEFAULT.label(label))
        .register(registry);
    return new Service(
        attempts(label),
        Timer.builder("fermata.service.call")
            .description("From the sending of a call to its answer, or to that attempt's failure")
            .tag("service", Namespace.DEFAULT.label(label))
            .serviceLevelObjectives(WaitMetrics.LONG_BUCKETS)
            .register(registry));
  }

  private List<Counter> attempts(String label) {
    return Stream.of(Monitor.Attempted.values())
        .map(
            outcome ->
                Counter.builder("fermata.service.attempts")
                    .description("Attempts at outside calls that have ended")
                    .tags(
                        "service",
                        Namespace.DEFAULT.label(label),
                        "outcome",
                        outcome.name().toLowerCase(Locale.ROOT))
                    .register(registry))
        .toList();
  }

  private void calls(String label, String state, ToLongFunction<ServiceCensus> count) {
    Gauge.builder("fermata.service.calls", () -> sum(label, count))
        .description(
            "Calls being sent, those that branches wait for, and undelivered after-commit ones")
        .tags("service", Namespace.DEFAULT.label(label), "state", state)
        .register(registry);
  }

  private long sum(String label, ToLongFunction<ServiceCensus> count) {
    return censuses.stream()
        .flatMap(census -> census.getServicesList().stream())
        .filter(service -> services.labelOf(service.getService()).equals(label))
        .mapToLong(count)
        .sum();
  }
}
