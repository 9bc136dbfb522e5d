package dev.fermata.core.rpc;

import dev.fermata.core.port.Network;
import dev.fermata.core.port.timing.DetectorTimings;
import dev.fermata.core.schema.Measurement;
import dev.fermata.core.schema.Ping;
import dev.fermata.core.schema.Slowness.Indicator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The indicators by which the control group compares this node with its peers, each covering about
 * the last second. Each is the lower median over the node's lanes or peers, so that one busy lane
 * or one slow peer does not make the node look slow. It is thread-safe.
 */
public final class Measurements {
  /** How much the latest sample counts in a moving average. */
  private static final double WEIGHT = 0.125;

  private static final int ROUND_TRIPS_KEPT = 7;

  /**
   * The distance between zones is the shortest round trip, which may grow by this much with each
   * sample.
   */
  private static final double DRIFT_MILLIS = 0.01;

  /**
   * Added to the number of writes, so that one retransmission among a few is not a high loss rate.
   */
  private static final double PRIOR_WRITES = 30;

  private static final class LaneFigures {
    double lagMillis;
    long syncMillis = -1;
  }

  private static final class Connection {
    final long[] roundTrips = new long[ROUND_TRIPS_KEPT];
    long samples;
    long sampledAt;
    double shortestMillis = Double.MAX_VALUE;
    double writes;
    double retransmissions;
    Ping theirs = Ping.getDefaultInstance();

    int roundTripMillis() {
      return samples < ROUND_TRIPS_KEPT
          ? 0
          : (int) lowerMedian(LongStream.of(roundTrips).toArray());
    }

    long distanceMillis() {
      long own = (long) shortestMillis;
      return theirs.hasDistanceMillis() ? Math.min(own, theirs.getDistanceMillis()) : own;
    }

    int lossPermille() {
      return (int) (1_000 * retransmissions / (writes + PRIOR_WRITES));
    }
  }

  private final Map<Integer, LaneFigures> lanes = new HashMap<>();
  private final Map<String, Connection> connections = new HashMap<>();
  private final DetectorTimings timings;
  private final Map<Integer, Integer> requestRates = new HashMap<>();
  private OptionalInt stealPermille = OptionalInt.empty();
  private boolean hasTimeToSpare;

  Measurements(DetectorTimings timings) {
    this.timings = timings;
  }

  /**
   * Records how much of its time this machine loses to its host.
   *
   * @param hasTimeToSpare whether the machine is so idle that this may set it aside
   */
  public synchronized void onSteal(int permille, boolean hasTimeToSpare) {
    this.stealPermille = OptionalInt.of(permille);
    this.hasTimeToSpare = hasTimeToSpare;
  }

  /** Empty where that cannot be measured. */
  public synchronized OptionalInt stealPermille() {
    return stealPermille;
  }

  synchronized void onRequestRate(int group, int perSecond) {
    requestRates.put(group, perSecond);
  }

  synchronized void onDeposed(int group) {
    requestRates.remove(group);
  }

  /** For each group that this node leads, its recent requests per second. */
  public synchronized Map<Integer, Integer> requestRates() {
    return new TreeMap<>(requestRates);
  }

  /** Records how late a lane's timer ran, and its sync time, which is -1 without recent syncs. */
  synchronized void onTick(int lane, long lateMillis, long syncMillis) {
    var figures = lanes.computeIfAbsent(lane, _ -> new LaneFigures());
    figures.lagMillis += WEIGHT * (lateMillis - figures.lagMillis);
    figures.syncMillis = syncMillis;
  }

  /** The longest that any lane's log is taking to sync. */
  public synchronized long slowestSyncMillis() {
    return lanes.values().stream().mapToLong(it -> it.syncMillis).max().orElse(-1);
  }

  synchronized void onTraffic(String node, Network.Traffic traffic) {
    var connection = connections.computeIfAbsent(node, _ -> new Connection());
    connection.writes = (1 - WEIGHT) * connection.writes + traffic.writes();
    connection.retransmissions =
        (1 - WEIGHT) * connection.retransmissions + traffic.retransmissions();
  }

  /**
   * Records a sample of the round trip.
   *
   * @param mayBeFurther whether longer round trips may gradually be counted as a longer distance
   */
  synchronized void onPong(String node, Ping pong, long nowMillis, boolean mayBeFurther) {
    var connection = connections.computeIfAbsent(node, _ -> new Connection());
    long millis = nowMillis - pong.getMillis();
    connection.roundTrips[(int) (connection.samples++ % ROUND_TRIPS_KEPT)] = millis;
    double drift = mayBeFurther ? DRIFT_MILLIS : 0;
    connection.shortestMillis = Math.min(connection.shortestMillis + drift, (double) millis);
    connection.sampledAt = nowMillis;
    connection.theirs = pong;
  }

  /**
   * Adds this node's measurements of a peer to a pong. The peer cannot measure its own pauses, or
   * packets that never reach it.
   */
  synchronized void describe(String node, Ping.Builder pong, long nowMillis) {
    var connection = connections.get(node);
    if (connection != null && nowMillis - connection.sampledAt <= timings.roundTripFreshMillis) {
      pong.setRoundTripMillis(connection.roundTripMillis())
          .setLossPermille(connection.lossPermille())
          .setDistanceMillis((int) connection.shortestMillis);
    }
  }

  /** The current measurements, without any indicator that has no recent samples. */
  public synchronized List<Measurement> latest(long nowMillis, Predicate<String> inOtherZone) {
    var roundTrips = LongStream.builder();
    var losses = LongStream.builder();
    connections.forEach(
        (node, it) -> {
          if (nowMillis - it.sampledAt <= timings.roundTripFreshMillis
              && it.samples >= ROUND_TRIPS_KEPT) {
            long distance = inOtherZone.test(node) ? it.distanceMillis() : 0;
            roundTrips.add(
                Math.max(it.roundTripMillis(), it.theirs.getRoundTripMillis()) - distance);
            losses.add(Math.max(it.lossPermille(), it.theirs.getLossPermille()));
          }
        });
    var latest = new ArrayList<Measurement>();
    add(latest, Indicator.LAG, lanes.values().stream().mapToLong(it -> (long) it.lagMillis), 1);
    add(
        latest,
        Indicator.SYNC,
        lanes.values().stream().mapToLong(it -> it.syncMillis).filter(millis -> millis >= 0),
        1);
    add(
        latest,
        Indicator.STEAL,
        stealPermille.stream().asLongStream().filter(_ -> hasTimeToSpare),
        1);
    // These need two connections, since one does not show which of its ends is slow.
    add(latest, Indicator.ROUND_TRIP, roundTrips.build(), 2);
    add(latest, Indicator.LOSS, losses.build(), 2);
    return latest;
  }

  private static void add(List<Measurement> to, Indicator indicator, LongStream values, int least) {
    long[] all = values.toArray();
    if (all.length >= least) {
      int value = Math.clamp(lowerMedian(all), 0, Integer.MAX_VALUE);
      to.add(Measurement.newBuilder().setIndicator(indicator).setValue(value).build());
    }
  }

  private static long lowerMedian(long[] values) {
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }
}
