package dev.fermata.core.inspect;

import dev.fermata.core.port.timing.RequestTimings;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.InspectResponse;
import dev.fermata.core.schema.Pulse;
import dev.fermata.core.tuple.Namespace;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's activity in the last five to ten seconds. Each shard's leader reports its own
 * counts in a {@link Pulse}, and this adds them up.
 *
 * @param answerToAckMillis the time from a service's answer to the acknowledgement of the commit
 *     that followed it; null if there was no such commit
 * @param silent the shards that did not answer, and are left out
 */
public record Activity(
    long running,
    double commitsPerSecond,
    double abortsPerSecond,
    double conflictsPerSecond,
    @Nullable Latency answerToAckMillis,
    List<HotChannel> hottest,
    List<Integer> silent) {

  private static final int HOTTEST = 10;

  public record Latency(long p50, long p99, long max) {}

  /**
   * A channel, and how often a commit tries to change it.
   *
   * @param namespace its owner, if it is {@linkplain #seenFrom seen from} another
   */
  public record HotChannel(
      @Nullable String namespace, String channel, String key, double attemptsPerSecond) {}

  static Activity of(ScatterGather.Result result) {
    var pulses = result.answers().values().stream().map(InspectResponse::getPulse).toList();
    return new Activity(
        pulses.stream().mapToLong(Pulse::getRunning).sum(),
        rate(pulses, Pulse::getCommits),
        rate(pulses, Pulse::getAborts),
        rate(pulses, Pulse::getConflicts),
        latency(pulses),
        hottest(pulses),
        result.silent());
  }

  /**
   * Gives the channels their {@linkplain Namespace#label labels}, and may leave out those of other
   * namespaces.
   */
  public Activity seenFrom(Namespace namespace, boolean withOthers) {
    var shown =
        hottest.stream()
            .filter(hot -> withOthers || namespace.owns(hot.channel))
            .map(
                hot ->
                    new HotChannel(
                        namespace.otherOwnerOf(hot.channel),
                        namespace.label(hot.channel),
                        hot.key,
                        hot.attemptsPerSecond))
            .toList();
    return new Activity(
        running,
        commitsPerSecond,
        abortsPerSecond,
        conflictsPerSecond,
        answerToAckMillis,
        shown,
        silent);
  }

  private static double rate(List<Pulse> pulses, ToDoubleFunction<Pulse> count) {
    return pulses.stream().mapToDouble(pulse -> count.applyAsDouble(pulse) / seconds(pulse)).sum();
  }

  private static double seconds(Pulse pulse) {
    return Math.max(pulse.getSpanMillis(), RequestTimings.MIN_RATE_SPAN_MILLIS) / 1000.0;
  }

  private static @Nullable Latency latency(List<Pulse> pulses) {
    var counts = new TreeMap<Long, Long>();
    for (var pulse : pulses) {
      pulse.getAnswerToAckMap().forEach((millis, count) -> counts.merge(millis, count, Long::sum));
    }
    return counts.isEmpty()
        ? null
        : new Latency(quantile(counts, 0.5), quantile(counts, 0.99), counts.lastKey());
  }

  private static long quantile(SortedMap<Long, Long> counts, double share) {
    double left = share * counts.values().stream().mapToLong(Long::longValue).sum();
    for (var bucket : counts.entrySet()) {
      left -= bucket.getValue();
      if (left <= 0) {
        return bucket.getKey();
      }
    }
    return counts.lastKey();
  }

  private static List<HotChannel> hottest(List<Pulse> pulses) {
    var rates = new LinkedHashMap<ChannelId, Double>();
    for (var pulse : pulses) {
      for (var hotChannel : pulse.getHottestList()) {
        rates.merge(
            hotChannel.getChannel(), hotChannel.getAttempts() / seconds(pulse), Double::sum);
      }
    }
    return rates.entrySet().stream()
        .sorted(Map.Entry.<ChannelId, Double>comparingByValue().reversed())
        .limit(HOTTEST)
        .map(
            hot ->
                new HotChannel(null, hot.getKey().getName(), hot.getKey().getKey(), hot.getValue()))
        .toList();
  }
}
