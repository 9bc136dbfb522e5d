package dev.fermata.core.home.scheduling;

import dev.fermata.core.admission.RecentCount;
import dev.fermata.core.port.timing.AdmissionTimings;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Finds the queue that posted answers form at their sender, and says how fast the workflows that
 * cause them may start. A service that posts over a bounded pool of connections can send only as
 * fast as it gets receipts. Its queue is invisible here, except that each post comes later.
 *
 * <p>This is delay-based congestion control, as in TCP Vegas and BBR. The <i>age</i> of a post is
 * the time since its call was made, and the lowest mean age is the service's own time. While ages
 * stand above that, starts are paced a little below the rate at which the queue is served.
 * Afterwards the pace grows, slowly at first, until it limits nothing.
 *
 * <p>A service may also just have become slower, and then no start should be refused. So the pace
 * first falls no lower than half of the best recent rate. That makes a queue shrink, unless it is
 * served even more slowly and grows. If the ages do neither, they are the service's new time. That
 * verdict can be wrong, since homes share a sender. So the pace then only rises to twice the best
 * rate, and grows from there. See journal/owed-answers.md.
 */
final class SenderQueue {
  /** Fewer posts say too little about their mean. A sender that is so quiet has no queue. */
  private static final int POSTS_IN_A_ROUND = 16;

  /** The rate of service is measured over this many rounds, and over this many starts. */
  private static final int ROUNDS_IN_A_RATE = 4;

  private static final int STARTS_IN_A_RATE = 32;
  private static final int MAX_ROUNDS_IN_A_RATE = 32;

  /** A call's timeout says how urgent its answer is. A queue may use this part of it. */
  private static final double PART_OF_TIMEOUT = 0.01;

  /** Ages that vary widely may hide a queue at one of many senders, but never one of this part. */
  private static final double HIDDEN_PART_OF_TIMEOUT = 0.125;

  private static final double PART_OF_OWN_TIME = 0.25;

  /**
   * The bounds of the pace while there is a queue, as parts of the rate at which that is served.
   */
  private static final double FASTEST_DRAIN = 0.5;

  private static final double SLOWEST_DRAIN = 0.9;

  /**
   * A queue shows only two rounds after the starts that have built it. So even without one, starts
   * come at most this much faster than the best rate so far, as in TCP's slow start.
   */
  private static final double RISE = 1.5;

  /** A queue is drained within this many round trips, each from a start to its post. */
  private static final int ROUND_TRIPS_TO_DRAIN = 3;

  /** After a queue, the pace doubles in this many round trips. It ends after thrice as long. */
  private static final int ROUND_TRIPS_TO_DOUBLE = 12;

  /** The same after a trial has found no queue. The starts that it held back must catch up. */
  private static final int ROUND_TRIPS_TO_DOUBLE_AFTER_A_TRIAL = 3;

  private static final int DOUBLINGS_TO_END = 3;

  /** While it doubles, it also grows by this many starts in each round trip. */
  private static final int EQUAL_GROWTH = 2;

  /** Ages that change more slowly than this, against the time of their calls, stand still. */
  private static final double LEAST_SLOPE = 0.05;

  /**
   * Some posts that came one after the other.
   *
   * @param madeAt when their calls were made, on average
   */
  private record Round(long madeAt, int posts, double age, double deviation) {
    /** How far its age may be off by chance: three standard errors. */
    double error() {
      return 3 * deviation / Math.sqrt(posts);
    }
  }

  /** A time at the lowest pace, with the first round of the calls that were made in it. */
  private static final class Trial {
    final long sinceMillis;
    @Nullable Round first;

    Trial(long sinceMillis) {
      this.sinceMillis = sinceMillis;
    }
  }

  /** By this time, the posts of the workflows up to this count had come. */
  private record Mark(long millis, double starts) {}

  private final AdmissionTimings timings;
  private final RecentCount history;
  private final Deque<Mark> marks = new ArrayDeque<>();

  private long roundBeganAt;
  private int posts;
  private double sumOfAges;
  private double sumOfSquares;

  /** The round that shows the service's own time. */
  private @Nullable Round own;

  private @Nullable Trial trial;
  private boolean wasLate;

  /** Whether its posts come so soon, and may be so little late, that a slow start is over soon. */
  private boolean isUrgent;

  /** In starts a millisecond, as of {@link #pacedAt}. The pace is 0 if there is none. */
  private double pace;

  private double bestRate;
  private long pacedAt;
  private double doublingMillis;

  /** Whether the pace is that of a queue, and not what a trial has left. */
  private boolean hasFoundAQueue;

  SenderQueue(AdmissionTimings timings, RecentCount history, long now) {
    this.timings = timings;
    this.history = history;
    this.roundBeganAt = now;
  }

  void posted(long now, long ageMillis, long timeoutMillis) {
    if (ageMillis > RecentCount.MILLIS) {
      return; // Today's starts have not caused it.
    }
    posts++;
    sumOfAges += (double) ageMillis;
    sumOfSquares += (double) ageMillis * ageMillis;
    if (posts >= POSTS_IN_A_ROUND && now - roundBeganAt >= timings.postRoundMillis) {
      double age = sumOfAges / posts;
      double deviation = Math.sqrt(Math.max(0, sumOfSquares / posts - age * age));
      if (now - roundBeganAt <= timings.doorWaitMillis) {
        endRound(now, new Round(now - (long) age, posts, age, deviation), timeoutMillis);
      }
      roundBeganAt = now;
      posts = 0;
      sumOfAges = 0;
      sumOfSquares = 0;
    }
  }

  /** The least time between two starts, or 0. */
  double gapMillis(long now) {
    if (!isPacing(now)) {
      boolean risesSlowly = isUrgent && now - roundBeganAt < timings.permitMillis;
      double leastRate = (double) STARTS_IN_A_RATE / timings.permitMillis;
      return risesSlowly ? 1 / Math.max(RISE * bestRate, leastRate) : 0;
    }
    double doublings = (now - pacedAt) / doublingMillis;
    double square = doublings * doublings;
    // A part of the growth is the same at all homes, so that their shares of the sender even out.
    double equalPart = Math.min(pace, EQUAL_GROWTH * roundTripsToDouble() / doublingMillis);
    return 1 / (pace * (1 + (square + square * square) / 2) + doublings * equalPart);
  }

  boolean isUnusedSince(long millis) {
    return roundBeganAt < millis;
  }

  private boolean isPacing(long now) {
    return pace > 0 && now - pacedAt < DOUBLINGS_TO_END * doublingMillis;
  }

  private void endRound(long now, Round round, long timeoutMillis) {
    double rate = rateOfService(new Mark(now, history.countAt(round.madeAt)));
    if (trial == null) {
      double faded = (double) (now - roundBeganAt) / RecentCount.MILLIS;
      bestRate = Math.max(rate, bestRate * (1 - faded));
    }
    if (own == null || round.age < own.age) {
      own = round;
    }
    // A queue at some of the senders widens the spread, so that is trusted only until one is found.
    var spread = hasFoundAQueue && isPacing(now) ? own : round;
    double hidden = Math.max(HIDDEN_PART_OF_TIMEOUT * timeoutMillis, 2 * spread.error());
    double allowed =
        Math.max(
            Math.max(PART_OF_TIMEOUT * timeoutMillis, PART_OF_OWN_TIME * own.age),
            Math.min(2 * spread.deviation, hidden));
    isUrgent = own.age + allowed < timings.floodedWaitMillis;
    boolean late = round.age - own.age > allowed;
    if (late && wasLate && bestRate > 0) {
      drain(now, round, rate, own.age);
    } else if (!late && wasLate && isPacing(now)) {
      trial = null;
      setPace(now, Math.max(pace, SLOWEST_DRAIN * rate), round.age);
    } else if (!late && isPacing(now)) {
      // The round trip shrinks with the queue, and the pace then grows sooner.
      double doublings = (now - pacedAt) / doublingMillis;
      doublingMillis = roundTripsToDouble() * roundTrip(round.age);
      pacedAt = now - (long) (doublings * doublingMillis);
    }
    wasLate = late;
  }

  private void drain(long now, Round round, double rate, double ownAge) {
    if (trial != null && !passes(trial, round, rate)) {
      own = round;
      trial = null;
      hasFoundAQueue = false;
      setPace(now, bestRate / FASTEST_DRAIN, round.age);
      return;
    }
    hasFoundAQueue = true;
    double part = 1 - (round.age - ownAge) / (ROUND_TRIPS_TO_DRAIN * roundTrip(ownAge));
    double wanted = rate * Math.min(part, SLOWEST_DRAIN);
    if (trial == null && wanted <= FASTEST_DRAIN * bestRate) {
      trial = new Trial(now);
    }
    setPace(now, trial == null ? wanted : FASTEST_DRAIN * bestRate, round.age);
  }

  /** Whether the ages still look like those of a queue. If they have moved, the trial is over. */
  private boolean passes(Trial running, Round round, double rate) {
    var first = running.first;
    if (first == null) {
      running.first = round.madeAt >= running.sinceMillis ? round : null;
      return true;
    }
    long span = round.madeAt - first.madeAt;
    if (span < timings.floodedWaitMillis) {
      return true;
    }
    trial = null;
    double growth = round.age - first.age;
    double least = Math.max(LEAST_SLOPE * span, Math.max(first.error(), round.error()));
    if (growth > Math.max(least, round.deviation)) {
      bestRate = Math.max(rate, FASTEST_DRAIN * FASTEST_DRAIN * bestRate); // It has slowed down.
      return true;
    }
    return growth < -least;
  }

  private void setPace(long now, double startsInAMilli, double age) {
    pace = startsInAMilli;
    pacedAt = now;
    doublingMillis = roundTripsToDouble() * roundTrip(age);
  }

  private int roundTripsToDouble() {
    return hasFoundAQueue ? ROUND_TRIPS_TO_DOUBLE : ROUND_TRIPS_TO_DOUBLE_AFTER_A_TRIAL;
  }

  /** How long it takes until a change of the pace shows. */
  private double roundTrip(double age) {
    return age + 2.0 * timings.postRoundMillis;
  }

  /** For how many starts a millisecond the posts have lately come. */
  private double rateOfService(Mark latest) {
    marks.add(latest);
    while (marks.size() > MAX_ROUNDS_IN_A_RATE
        || (marks.size() > ROUNDS_IN_A_RATE + 1
            && latest.starts - marks.getFirst().starts > STARTS_IN_A_RATE)) {
      marks.removeFirst();
    }
    var first = marks.getFirst();
    return (latest.starts - first.starts) / Math.max(1, latest.millis - first.millis);
  }
}
