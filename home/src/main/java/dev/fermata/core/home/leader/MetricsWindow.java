package dev.fermata.core.home.leader;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pulse;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a home's leader has counted in a few seconds. It counts only the first channels, types and
 * services that it meets, since a busy one almost always appears early.
 */
final class MetricsWindow {
  private static final int MAX_CHANNELS = 256;
  private static final int MAX_NAMES = 64;
  private static final int HOTTEST = 32;

  private static final class Calls {
    final MillisHistogram times = new MillisHistogram();
    long failed;
  }

  final long since;
  final MillisHistogram writes = new MillisHistogram();
  long commits;
  long aborts;
  long conflicts;
  boolean loggedMalformed;

  private final MillisHistogram answerToAck = new MillisHistogram();
  private final MillisHistogram run = new MillisHistogram();
  private final MillisHistogram prepare = new MillisHistogram();
  private final MillisHistogram decision = new MillisHistogram();
  private final Map<String, MillisHistogram> durations = new HashMap<>();
  private final Map<String, Calls> calls = new HashMap<>();
  private final Map<ChannelId, Pulse.HotChannel.Builder> channels = new LinkedHashMap<>();

  MetricsWindow(long since) {
    this.since = since;
  }

  void acknowledged(long runMillis, long prepareMillis, long decisionMillis) {
    answerToAck.add(runMillis + prepareMillis + decisionMillis);
    run.add(runMillis);
    prepare.add(prepareMillis);
    decision.add(decisionMillis);
  }

  void lasted(String type, long millis) {
    var times = entry(durations, MAX_NAMES, type, _ -> new MillisHistogram());
    if (times != null) {
      times.add(millis);
    }
  }

  void called(String service, long millis, boolean failed) {
    var counted = entry(calls, MAX_NAMES, service, _ -> new Calls());
    if (counted != null) {
      counted.times.add(millis);
      counted.failed += failed ? 1 : 0;
    }
  }

  void attempted(ChannelId channel, long prepareMillis, boolean refused) {
    var hot = entry(channels, MAX_CHANNELS, channel, MetricsWindow::cold);
    if (hot != null) {
      add(hot, 1, refused ? 1 : 0, prepareMillis);
    }
  }

  /** Adds up these windows. */
  static Pulse.Builder sumOf(List<MetricsWindow> windows) {
    var pulse = Pulse.newBuilder();
    var acks = Pulse.Times.getDefaultInstance();
    var channels = new LinkedHashMap<ChannelId, Pulse.HotChannel.Builder>();
    for (var window : windows) {
      window.addTo(pulse);
      acks = window.answerToAck.addedTo(acks);
      window.channels.forEach(
          (channel, hot) ->
              add(
                  channels.computeIfAbsent(channel, MetricsWindow::cold),
                  hot.getAttempts(),
                  hot.getConflicts(),
                  hot.getPrepareMillis()));
    }
    channels.values().stream()
        .sorted(Comparator.comparingLong(Pulse.HotChannel.Builder::getAttempts).reversed())
        .limit(HOTTEST)
        .forEach(pulse::addHottest);
    return pulse.putAllAnswerToAck(acks.getCountsMap());
  }

  private void addTo(Pulse.Builder pulse) {
    pulse
        .setCommits(pulse.getCommits() + commits)
        .setAborts(pulse.getAborts() + aborts)
        .setConflicts(pulse.getConflicts() + conflicts)
        .setRun(run.addedTo(pulse.getRun()))
        .setPrepare(prepare.addedTo(pulse.getPrepare()))
        .setDecision(decision.addedTo(pulse.getDecision()))
        .setWrites(writes.addedTo(pulse.getWrites()));
    var none = Pulse.Times.getDefaultInstance();
    durations.forEach(
        (type, times) ->
            pulse.putDurations(type, times.addedTo(pulse.getDurationsOrDefault(type, none))));
    calls.forEach(
        (service, counted) ->
            pulse
                .putCalls(service, counted.times.addedTo(pulse.getCallsOrDefault(service, none)))
                .putFailedCalls(
                    service, pulse.getFailedCallsOrDefault(service, 0) + counted.failed));
  }

  private static Pulse.HotChannel.Builder cold(ChannelId channel) {
    return Pulse.HotChannel.newBuilder().setChannel(channel);
  }

  private static void add(
      Pulse.HotChannel.Builder hot, long attempts, long conflicts, long prepareMillis) {
    hot.setAttempts(hot.getAttempts() + attempts)
        .setConflicts(hot.getConflicts() + conflicts)
        .setPrepareMillis(hot.getPrepareMillis() + prepareMillis);
  }

  private static <K, V> @Nullable V entry(Map<K, V> map, int most, K key, Function<K, V> create) {
    return map.size() < most ? map.computeIfAbsent(key, create) : map.get(key);
  }
}
