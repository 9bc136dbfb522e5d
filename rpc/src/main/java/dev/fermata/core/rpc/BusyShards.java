package dev.fermata.core.rpc;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.AdmissionTimings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * What shards have lately told one lane of their queues. A shard says in each vote and each check
 * how long such work waits there, if that is too long, as a router marks packets in ECN.
 *
 * <p>A shard counts as busy only by what it has beyond twice this lane's own wait, or for its own
 * shards twice that of the others. In a flood that fills all lanes alike, each lane's own limit
 * holds back the starts, and does that better.
 */
public final class BusyShards {
  private static final int REPORTS_REMEMBERED = 16;

  /** What is known of one shard that has been busy lately. */
  private static final class Report {
    long waitMillis;
    double room;
    long busyAt;

    /** A shard that is far behind answers seldom, so its word lasts for as long as its wait. */
    boolean holds(long now, AdmissionTimings timings) {
      return waitMillis > 0 && now - busyAt <= Math.max(waitMillis, timings.permitMillis);
    }
  }

  private final Loop loop;
  private final AdmissionTimings timings;
  private final Map<Integer, Report> reports = new TreeMap<>();
  private LongSupplier ownWaitMillis = () -> 0;

  /**
   * The mean wait on other lanes. It begins high, so that a lane which hears of none is never busy
   * to itself.
   */
  private double elsewhereMillis;

  private List<Integer> shards = List.of();

  BusyShards(Loop loop) {
    this.loop = loop;
    this.timings = loop.timings().admission();
    this.elsewhereMillis = (double) timings.busyShardMillis;
  }

  public void compareWith(LongSupplier waitOfThisLaneMillis) {
    this.ownWaitMillis = waitOfThisLaneMillis;
  }

  /**
   * @param waitMillis 0 if the shard keeps up
   */
  void note(int shard, boolean isOnThisLane, long waitMillis) {
    if (!isOnThisLane) {
      elsewhereMillis += ((double) waitMillis - elsewhereMillis) / REPORTS_REMEMBERED;
    }
    double usualMillis = isOnThisLane ? elsewhereMillis : (double) ownWaitMillis.getAsLong();
    double allowedMillis = (double) timings.startQueueMillis + 2 * usualMillis;
    if (waitMillis <= allowedMillis) {
      var report = reports.isEmpty() ? null : reports.get(shard);
      if (report != null) {
        report.waitMillis = 0;
      }
      return;
    }
    long now = loop.millis();
    var report = reports.computeIfAbsent(shard, _ -> new Report());
    report.waitMillis = Math.min(waitMillis, timings.busyShardMillis);
    report.room = allowedMillis / waitMillis;
    report.busyAt = now;
    if (shards.size() != reports.size()) {
      shards = List.copyOf(reports.keySet());
    }
  }

  void tick() {
    long longAgo = loop.millis() - timings.busyShardMillis;
    if (reports.values().removeIf(report -> report.busyAt < longAgo)) {
      shards = List.copyOf(reports.keySet());
    }
  }

  /** Those that are busy, or have been lately. */
  public List<Integer> shards() {
    return shards;
  }

  /**
   * The wait that is allowed there, as a part of the one that it has. It is 1 unless it is busy.
   */
  public double roomAt(int shard) {
    var report = reports.get(shard);
    return report != null && report.holds(loop.millis(), timings) ? report.room : 1;
  }

  /** How long ago it last said that it was busy, as far as that is remembered. */
  public long calmMillis(int shard) {
    var report = reports.get(shard);
    return report == null ? Long.MAX_VALUE : loop.millis() - report.busyAt;
  }
}
