package dev.fermata.core.admission;

import dev.fermata.core.port.timing.AdmissionTimings;

/**
 * Tells whether a lane's replicated writes are queueing, by their time against its lowest, as in
 * TCP Vegas. A lane can be on time while they do: behind its log, its followers, or a lack of
 * cores.
 */
final class WriteTimes {
  /** Fewer say too little about their mean. */
  private static final int WRITES_IN_A_ROUND = 8;

  /** A write waits for half of the one before it, on average, even if nothing queues. */
  private static final double WRITES_WAITED_FOR = 1.5;

  /** It also waits for turns of its lane. Each of these may be as late as the limit allows. */
  private static final int TURNS_OF_A_WRITE = 2;

  private final AdmissionTimings timings;
  private int writes;
  private long sumMillis;
  private boolean areQueueing;
  private long roundEndedAt;

  /** The lowest mean of a round in this period, and in the one before. */
  private double lowest = Double.POSITIVE_INFINITY;

  private double lowestBefore = Double.POSITIVE_INFINITY;
  private long periodBeganAt;

  WriteTimes(AdmissionTimings timings, long now) {
    this.timings = timings;
    this.periodBeganAt = now;
    this.roundEndedAt = now;
  }

  /** A task that took no time has written nothing. */
  void add(long millis) {
    if (millis > 0) {
      writes++;
      sumMillis += millis;
    }
  }

  boolean areQueueing(long now) {
    if (writes < WRITES_IN_A_ROUND) {
      return areQueueing && now - roundEndedAt < timings.permitMillis;
    }
    if (now - periodBeganAt > timings.lowestWriteMillis) {
      lowestBefore = lowest;
      lowest = Double.POSITIVE_INFINITY;
      periodBeganAt = now;
    }
    double mean = (double) sumMillis / writes;
    lowest = Math.min(lowest, mean);
    double own = WRITES_WAITED_FOR * Math.min(lowest, lowestBefore);
    areQueueing = mean > own + (double) TURNS_OF_A_WRITE * timings.targetLagMillis;
    writes = 0;
    sumMillis = 0;
    roundEndedAt = now;
    return areQueueing;
  }
}
