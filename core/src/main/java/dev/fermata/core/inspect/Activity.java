package dev.fermata.core.inspect;

import dev.fermata.core.port.timing.RequestTimings;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.InspectResponse;
import dev.fermata.core.schema.Pulse;
import dev.fermata.core.schema.ServiceCensus;
import dev.fermata.core.tuple.Namespace;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's activity in the last five to ten seconds. Each shard's leader reports its own
 * counts in a {@link Pulse}, and this adds them up. A latency is null if nothing was measured.
 *
 * @param answerToAckMillis the time from a service's answer to the acknowledgement of the commit
 *     that followed it
 * @param silent the shards that did not answer, and are left out
 */
public record Activity(
    long running,
    double commitsPerSecond,
    double abortsPerSecond,
    double conflictsPerSecond,
    @Nullable Latency answerToAckMillis,
    Phases ackPhaseMillis,
    List<Type> types,
    List<Service> services,
    List<Shard> shards,
    List<HotChannel> hottest,
    List<Integer> silent) {

  private static final int HOTTEST = 10;

  public record Latency(long p50, long p99, long max) {}

  /** The parts of the time from an answer to the ack. */
  public record Phases(
      @Nullable Latency run, @Nullable Latency prepare, @Nullable Latency decision) {}

  /** The workflows of one type that have ended. */
  public record Type(String type, double endsPerSecond, @Nullable Latency durationMillis) {}

  /**
   * The attempts at a service's calls that have ended, and its calls that are open now.
   *
   * @param accepted those to which it has said 202, and not posted its answer
   */
  public record Service(
      String service,
      double callsPerSecond,
      double failuresPerSecond,
      @Nullable Latency callMillis,
      long inFlight,
      long accepted,
      long waiting,
      long pending,
      long failed,
      boolean backingOff) {}

  /**
   * A shard as the home of workflows, and the lane that leads it.
   *
   * @param decisionMillis the replicated write of an attempt's decision
   */
  public record Shard(
      int shard,
      String leader,
      int lane,
      long laneLagMillis,
      double commitsPerSecond,
      @Nullable Latency answerToAckMillis,
      @Nullable Latency decisionMillis) {}

  /**
   * A channel, and the attempts to commit that change it.
   *
   * @param namespace its owner, if it is {@linkplain #seenFrom seen from} another
   * @param prepareMillis their mean time from the prepares to the decision
   */
  public record HotChannel(
      @Nullable String namespace,
      String channel,
      String key,
      int shard,
      double attemptsPerSecond,
      double conflictsPerSecond,
      double prepareMillis) {

    private HotChannel plus(HotChannel other) {
      double attempts = attemptsPerSecond + other.attemptsPerSecond;
      double millis =
          prepareMillis * attemptsPerSecond + other.prepareMillis * other.attemptsPerSecond;
      double conflicts = conflictsPerSecond + other.conflictsPerSecond;
      return new HotChannel(namespace, channel, key, shard, attempts, conflicts, millis / attempts);
    }
  }

  static Activity of(ScatterGather.Result result, ToIntFunction<String> shardOfKey) {
    var pulses = result.answers().values().stream().map(InspectResponse::getPulse).toList();
    return new Activity(
        pulses.stream().mapToLong(Pulse::getRunning).sum(),
        rate(pulses, Pulse::getCommits),
        rate(pulses, Pulse::getAborts),
        rate(pulses, Pulse::getConflicts),
        latency(pulses, Pulse::getAnswerToAckMap),
        new Phases(
            latency(pulses, pulse -> pulse.getRun().getCountsMap()),
            latency(pulses, pulse -> pulse.getPrepare().getCountsMap()),
            latency(pulses, pulse -> pulse.getDecision().getCountsMap())),
        names(pulses, pulse -> pulse.getDurationsMap().keySet().stream())
            .map(type -> type(pulses, type))
            .toList(),
        names(pulses, pulse -> pulse.getServicesList().stream().map(ServiceCensus::getService))
            .map(service -> service(pulses, service))
            .toList(),
        result.answers().entrySet().stream()
            .map(answer -> shard(answer.getKey(), answer.getValue().getPulse()))
            .toList(),
        hottest(pulses, shardOfKey),
        result.silent());
  }

  /**
   * Gives types, services and channels their {@linkplain Namespace#label labels}, and may leave out
   * those of other namespaces.
   */
  public Activity seenFrom(Namespace namespace, boolean withOthers) {
    return new Activity(
        running,
        commitsPerSecond,
        abortsPerSecond,
        conflictsPerSecond,
        answerToAckMillis,
        ackPhaseMillis,
        types.stream()
            .filter(it -> withOthers || namespace.owns(it.type))
            .map(it -> new Type(namespace.label(it.type), it.endsPerSecond, it.durationMillis))
            .toList(),
        services.stream()
            .filter(it -> withOthers || namespace.owns(it.service))
            .map(
                it ->
                    new Service(
                        namespace.label(it.service),
                        it.callsPerSecond,
                        it.failuresPerSecond,
                        it.callMillis,
                        it.inFlight,
                        it.accepted,
                        it.waiting,
                        it.pending,
                        it.failed,
                        it.backingOff))
            .toList(),
        shards,
        hottest.stream()
            .filter(it -> withOthers || namespace.owns(it.channel))
            .map(
                it ->
                    new HotChannel(
                        namespace.otherOwnerOf(it.channel),
                        namespace.label(it.channel),
                        it.key,
                        it.shard,
                        it.attemptsPerSecond,
                        it.conflictsPerSecond,
                        it.prepareMillis))
            .toList(),
        silent);
  }

  private static Stream<String> names(List<Pulse> pulses, Function<Pulse, Stream<String>> ofOne) {
    return pulses.stream().flatMap(ofOne).distinct().sorted();
  }

  private static Type type(List<Pulse> pulses, String name) {
    Function<Pulse, Map<Long, Long>> times = pulse -> counts(pulse.getDurationsMap(), name);
    return new Type(name, rate(pulses, pulse -> total(times.apply(pulse))), latency(pulses, times));
  }

  private static Service service(List<Pulse> pulses, String name) {
    Function<Pulse, Map<Long, Long>> times = pulse -> counts(pulse.getCallsMap(), name);
    var open =
        pulses.stream()
            .flatMap(pulse -> pulse.getServicesList().stream())
            .filter(census -> census.getService().equals(name))
            .toList();
    return new Service(
        name,
        rate(pulses, pulse -> total(times.apply(pulse))),
        rate(pulses, pulse -> pulse.getFailedCallsOrDefault(name, 0)),
        latency(pulses, times),
        open.stream().mapToLong(ServiceCensus::getInFlight).sum(),
        open.stream().mapToLong(ServiceCensus::getAccepted).sum(),
        open.stream().mapToLong(ServiceCensus::getWaiting).sum(),
        open.stream().mapToLong(ServiceCensus::getPending).sum(),
        open.stream().mapToLong(ServiceCensus::getFailed).sum(),
        open.stream().anyMatch(ServiceCensus::getBackingOff));
  }

  private static Shard shard(int number, Pulse pulse) {
    return new Shard(
        number,
        pulse.getLeader(),
        pulse.getLane(),
        pulse.getLaneLagMillis(),
        pulse.getCommits() / seconds(pulse),
        latency(List.of(pulse), Pulse::getAnswerToAckMap),
        latency(List.of(pulse), it -> it.getWrites().getCountsMap()));
  }

  private static Map<Long, Long> counts(Map<String, Pulse.Times> byName, String name) {
    return byName.getOrDefault(name, Pulse.Times.getDefaultInstance()).getCountsMap();
  }

  private static long total(Map<Long, Long> counts) {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  private static double rate(List<Pulse> pulses, ToDoubleFunction<Pulse> count) {
    return pulses.stream().mapToDouble(pulse -> count.applyAsDouble(pulse) / seconds(pulse)).sum();
  }

  private static double seconds(Pulse pulse) {
    return Math.max(pulse.getSpanMillis(), RequestTimings.MIN_RATE_SPAN_MILLIS) / 1000.0;
  }

  private static @Nullable Latency latency(
      List<Pulse> pulses, Function<Pulse, Map<Long, Long>> histogram) {
    var counts = new TreeMap<Long, Long>();
    for (var pulse : pulses) {
      histogram.apply(pulse).forEach((millis, count) -> counts.merge(millis, count, Long::sum));
    }
    return counts.isEmpty()
        ? null
        : new Latency(quantile(counts, 0.5), quantile(counts, 0.99), counts.lastKey());
  }

  private static long quantile(SortedMap<Long, Long> counts, double share) {
    double left = share * total(counts);
    for (var bucket : counts.entrySet()) {
      left -= bucket.getValue();
      if (left <= 0) {
        return bucket.getKey();
      }
    }
    return counts.lastKey();
  }

  private static List<HotChannel> hottest(List<Pulse> pulses, ToIntFunction<String> shardOfKey) {
    var channels = new LinkedHashMap<ChannelId, HotChannel>();
    for (var pulse : pulses) {
      for (var hot : pulse.getHottestList()) {
        var id = hot.getChannel();
        var ofOneHome =
            new HotChannel(
                null,
                id.getName(),
                id.getKey(),
                shardOfKey.applyAsInt(id.getKey()),
                hot.getAttempts() / seconds(pulse),
                hot.getConflicts() / seconds(pulse),
                (double) hot.getPrepareMillis() / hot.getAttempts());
        channels.merge(id, ofOneHome, HotChannel::plus);
      }
    }
    return channels.values().stream()
        .sorted(Comparator.comparingDouble(HotChannel::attemptsPerSecond).reversed())
        .limit(HOTTEST)
        .toList();
  }
}
