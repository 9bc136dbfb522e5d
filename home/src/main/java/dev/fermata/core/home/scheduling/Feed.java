package dev.fermata.core.home.scheduling;

import dev.fermata.core.admission.Gate;
import dev.fermata.core.admission.Pacer;
import dev.fermata.core.admission.RecentCount;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.BusyShards;
import java.util.Optional;

/**
 * The gate of one type's starts, at one home, whose first key is on a shard that has been busy
 * lately.
 *
 * <p>Much of what a start costs the shard comes long after it. If starts only stopped while the
 * shard is busy, each pause would end in a rush, and the rush in a longer queue. So they follow the
 * rate at which the shard serves their commits, as TCP follows its acks: below it while the shard
 * is busy, and above it otherwise. Workflows that park for long commit too late for that, so the
 * starts may also keep to their own recent rate. See journal/back-pressure.md.
 */
final class Feed implements Gate {
  /** The bounds of the pace, in starts for each commit. No crowd of commits can shut them out. */
  private static final double LEAST_FOR_A_COMMIT = 0.5;

  private static final double MOST_FOR_A_COMMIT = 1.25;

  /** So many may pass at once, or the chance bunching of a slow trickle would wait for seconds. */
  private static final int BURST = 4;

  private final int shard;
  private final Loop loop;
  private final BusyShards busyShards;
  private final StartGate gateOfAll;
  private final RecentCount starts;
  private final RecentCount commits;
  private final Pacer pacer;

  /**
   * @param starts the type's starts so far, of which it is not known which needed the shard
   * @param commits those of the home, of any type, that have needed it
   */
  Feed(
      int shard,
      Loop loop,
      BusyShards busyShards,
      StartGate gateOfAll,
      RecentCount starts,
      RecentCount commits) {
    this.shard = shard;
    this.loop = loop;
    this.busyShards = busyShards;
    this.gateOfAll = gateOfAll;
    this.starts = new RecentCount(starts);
    this.commits = commits;
    this.pacer = new Pacer(loop, BURST);
  }

  @Override
  public boolean isOpen() {
    return gateOfAll.isClosed() || (gateOfAll.isOpen() && pacer.isDue(gapMillis()));
  }

  @Override
  public void passed() {
    pacer.passed(gapMillis());
    starts.add(loop.millis());
    gateOfAll.passed();
  }

  @Override
  public Optional<String> reason() {
    return gateOfAll.reason().or(() -> Optional.of(explain()));
  }

  private String explain() {
    return "Shard %d has more work than it can take, and workflows like this one need it. Send the same request again shortly."
        .formatted(shard);
  }

  private double gapMillis() {
    var timings = loop.timings().admission();
    long calmMillis = busyShards.calmMillis(shard);
    if (calmMillis > timings.busyShardMillis) {
      return 0;
    }
    long now = loop.millis();
    double room = busyShards.roomAt(shard);
    double calm = (double) calmMillis / timings.startRateMillis;
    // The one more evens out the homes' shares, and lets a pace rise from nothing.
    double ownRate =
        starts.rateSince(now - timings.startRateMillis, now) + 1.0 / timings.startRateMillis;
    double served = commits.rateSince(now - timings.commitRateMillis, now);
    return room < 1
        ? 1 / Math.max(ownRate * room, served * Math.max(room, LEAST_FOR_A_COMMIT))
        : 1 / (MOST_FOR_A_COMMIT * Math.max(ownRate * (1 + calm * calm), served));
  }
}
