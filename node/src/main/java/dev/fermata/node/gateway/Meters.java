package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.CLUSTER;
import static dev.fermata.node.security.Role.MONITOR;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.http.Server;
import dev.fermata.node.log.Logging;
import dev.fermata.node.loop.LaneLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;

/** The registry behind {@code /metrics}, and the HTTP metrics. All lanes share it. */
public final class Meters {
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";
  private static final Duration[] BUCKETS =
      LongStream.of(1, 2, 5, 10, 20, 50, 100, 200, 500, 1_000, 2_000, 5_000, 20_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private record Series(String method, String route, int status) {}

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<Series, Timer> requests = new ConcurrentHashMap<>();

  /** A thread of their own, since metrics matter most when the node's helpers are held up. */
  private final Executor scrapes =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("metrics").factory());

  /** For a gateway that ends before its process does, which would keep hold of its meters. */
  public static Meters withoutThoseOfTheProcess() {
    return new Meters(false);
  }

  public Meters() {
    this(true);
  }

  private Meters(boolean watchesProcess) {
    if (watchesProcess) {
      watchProcess();
    }
  }

  private void watchProcess() {
    List.of(
            new JvmMemoryMetrics(),
            new JvmGcMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
    FunctionCounter.builder("fermata.log.dropped.lines", this, _ -> Logging.droppedLines())
        .description(
            "Log lines that were dropped, since the log was not read or could not be written")
        .register(registry);
  }

  public MeterRegistry registry() {
    return registry;
  }

  public void watch(int lane, LaneLoop loop) {
    TimeGauge.builder("fermata.lane.lag", loop::lagMillis, MILLISECONDS)
        .description("Event-loop lag: how long a lane's tasks wait to run")
        .tag("lane", Integer.toString(lane))
        .register(registry);
  }

  public void watch(MemoryBudget budget) {
    for (var use : MemoryBudget.Use.values()) {
      var name = use.name().toLowerCase(Locale.ROOT);
      Gauge.builder("fermata.memory.share", () -> budget.share(use))
          .description("The part of the heap that a use may take before it has to wait or shrink")
          .baseUnit("bytes")
          .tag("use", name)
          .register(registry);
      if (!use.isDivided()) {
        Gauge.builder("fermata.memory.charged", () -> budget.used(use))
            .description("What a use has taken of the heap")
            .baseUnit("bytes")
            .tag("use", name)
            .register(registry);
      }
    }
  }

  void answered(Route route, int status, long nanos) {
    var series = new Series(route.method().name(), route.template(), status);
    requests.computeIfAbsent(series, this::timer).record(nanos, NANOSECONDS);
  }

  void gaveUp(Server.Abuse why) {
    Counter.builder("fermata.http.abandoned")
        .description("Requests and connections that the node ended, since their client misbehaved")
        .tag("cause", why.name().toLowerCase(Locale.ROOT))
        .register(registry)
        .increment();
  }

  private Timer timer(Series series) {
    return Timer.builder("fermata.http.requests")
        .description("Requests, from their first byte to their response")
        .tag("method", series.method())
        .tag("route", series.route())
        .tag("status", Integer.toString(series.status()))
        .serviceLevelObjectives(BUCKETS)
        .register(registry);
  }

  Route route(LaneLoop loop) {
    return new Route(
        CLUSTER,
        MONITOR,
        HttpMethod.GET,
        "/metrics",
        exchange ->
            loop.offloadTo(
                scrapes,
                exchange.principal().seesAllMetrics()
                    ? registry::scrape
                    : () -> ForeignNames.hiddenIn(registry.scrape()),
                text -> exchange.answer(200, PROMETHEUS_TEXT, ByteString.copyFromUtf8(text))));
  }
}
