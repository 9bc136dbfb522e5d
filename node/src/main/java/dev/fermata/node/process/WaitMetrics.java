package dev.fermata.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.fermata.core.tuple.Namespace;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** How long workflows take, and what their commits wait for. */
final class WaitMetrics {
  private static final Duration[] COMMIT_BUCKETS =
      millis(1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 100, 200, 500, 1_000, 2_000, 5_000, 20_000);

  /** For a wait that may include a person's: from 5 ms to a week. */
  static final Duration[] LONG_BUCKETS =
      millis(
          5,
          20,
          50,
          100,
          200,
          500,
          1_000,
          2_000,
          5_000,
          10_000,
          20_000,
          60_000,
          600_000,
          3_600_000,
          86_400_000,
          604_800_000);

  private static final int MAX_TYPES = 200;
  private static final int MAX_CHANNELS = 100;

  private record Channel(Timer prepares, Counter conflicts) {}

  private final MeterRegistry registry;
  private final Timer answerToAck;
  private final Timer run;
  private final Timer prepare;
  private final Timer decision;
  private final BoundedLabels<Timer> durations = new BoundedLabels<>(MAX_TYPES, this::duration);
  private final BoundedLabels<Channel> channels = new BoundedLabels<>(MAX_CHANNELS, this::channel);
  private final Map<Integer, Timer> writes = new ConcurrentHashMap<>();

  WaitMetrics(MeterRegistry registry) {
    this.registry = registry;
    answerToAck =
        Timer.builder("fermata.answer.to.ack")
            .description("From the arrival of a workflow's last answer at any node to its commit")
            .serviceLevelObjectives(COMMIT_BUCKETS)
            .register(registry);
    run = phase("run");
    prepare = phase("prepare");
    decision = phase("decision");
  }

  void lasted(String type, long millis) {
    durations.of(type).record(millis, MILLISECONDS);
  }

  void acknowledged(long runMillis, long prepareMillis, long decisionMillis) {
    answerToAck.record(runMillis + prepareMillis + decisionMillis, MILLISECONDS);
    run.record(runMillis, MILLISECONDS);
    prepare.record(prepareMillis, MILLISECONDS);
    decision.record(decisionMillis, MILLISECONDS);
  }

  void decided(int shard, long millis) {
    writes.computeIfAbsent(shard, this::write).record(millis, MILLISECONDS);
  }

  void deposed(int shard) {
    var timer = writes.remove(shard);
    if (timer != null) {
      registry.remove(timer);
    }
  }

  void prepared(String name, long millis, boolean refused) {
    var channel = channels.of(name);
    channel.prepares.record(millis, MILLISECONDS);
    if (refused) {
      channel.conflicts.increment();
    }
  }

  private Timer phase(String name) {
    return Timer.builder("fermata.ack.phase")
        .description("The parts of the time from a workflow's last answer to its commit")
        .tag("phase", name)
        .serviceLevelObjectives(COMMIT_BUCKETS)
        .register(registry);
  }

  private Timer duration(String type) {
    return Timer.builder("fermata.workflow.duration")
        .description("From a workflow's start to its end")
        .tag("type", Namespace.DEFAULT.label(type))
        .serviceLevelObjectives(LONG_BUCKETS)
        .register(registry);
  }

  private Timer write(int shard) {
    return Timer.builder("fermata.shard.decision")
        .description("The replicated write of an attempt's decision, at the shard's leader")
        .tag("shard", Integer.toString(shard))
        .register(registry);
  }

  private Channel channel(String name) {
    var label = Namespace.DEFAULT.label(name);
    return new Channel(
        Timer.builder("fermata.channel.prepare")
            .description("From the prepares of an attempt that changes the channel to its decision")
            .tag("channel", label)
            .register(registry),
        Counter.builder("fermata.channel.conflicts")
            .description("Attempts that change the channel, and that its shard refused")
            .tag("channel", label)
            .register(registry));
  }

  private static Duration[] millis(long... bounds) {
    return LongStream.of(bounds).mapToObj(Duration::ofMillis).toArray(Duration[]::new);
  }
}
