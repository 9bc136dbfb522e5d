package dev.fermata.core.admission;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.AdmissionTimings;

/**
 * Tells a lane for how long one shard's replicated writes stand in queues. As in LEDBAT, that is
 * the time that they take beyond the least that any has taken lately. So distance and a slow disk
 * do not count, since fewer starts would not cure them.
 *
 * <p>Writes may become slower for good, as when a near follower dies. A queue grows or drains while
 * the limit falls, so a delay that stays level all that time is taken for the new least.
 */
public final class WriteDelay {
  private final Loop loop;
  private final AdmissionTimings timings;
  private final ConcurrencyLimit limit;

  private long periodBeganAt;
  private long leastInThisPeriod = Long.MAX_VALUE;
  private long leastInTheLast = Long.MAX_VALUE;

  /** What the quicker writes have taken, from when, and when one last did. */
  private long levelMillis;

  private long levelSince;
  private long levelSeenAt;
  private double limitBeforeLevel;

  public WriteDelay(LaneScheduler lane) {
    this.loop = lane.loop;
    this.timings = lane.timings;
    this.limit = lane.limit;
    this.periodBeganAt = this.levelSince = this.levelSeenAt = loop.millis();
  }

  /** Notes that a write which was proposed at this time has just been applied. */
  public void applied(long proposedAtMillis) {
    long now = loop.millis();
    long millis = now - proposedAtMillis;
    followLevel(now, millis);
    if (now - levelSince >= timings.permitMillis
        && levelMillis - least() > timings.writeDelayMillis) {
      beginPeriod(now, levelMillis);
      limit.restore(limitBeforeLevel);
    } else if (now - periodBeganAt >= timings.leastWriteMillis) {
      beginPeriod(now, leastInThisPeriod);
    }
    leastInThisPeriod = Math.min(leastInThisPeriod, millis);
    limit.noteWriteDelay(millis - least());
  }

  private void followLevel(long now, long millis) {
    if (Math.abs(millis - levelMillis) <= timings.writeJitterMillis) {
      levelSeenAt = now;
    } else if (millis < levelMillis || now - levelSeenAt > timings.startQueueMillis) {
      levelMillis = millis;
      levelSince = levelSeenAt = now;
      limitBeforeLevel = limit.forStarts();
    }
  }

  private void beginPeriod(long now, long leastSoFar) {
    periodBeganAt = now;
    leastInTheLast = leastSoFar;
    leastInThisPeriod = Long.MAX_VALUE;
  }

  private long least() {
    return Math.min(leastInThisPeriod, leastInTheLast);
  }
}
