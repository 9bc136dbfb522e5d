package dev.fermata.core.home.scheduling;

import dev.fermata.core.admission.RecentCount;
import dev.fermata.core.port.timing.AdmissionTimings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Slows a type whose calls of one operation queue up at their service, or whose answers queue up
 * there for a connection. That queue shows only in the <i>age</i> of the answers, which is the time
 * since their calls were made. Three rules tell it from a service that is merely slow or uneven,
 * and from this signal's own throttling:
 *
 * <ul>
 *   <li>A queue begins with a run of late answers, whose calls are ever newer and take ever longer.
 *   <li>Once there is a pace, the capacity falls only while the ages show that the service is busy.
 *   <li>Ages that stand still while the starts are halved are the service's own time.
 * </ul>
 *
 * <p>Work is counted in starts: an answer shows up to which start the service has got, and all
 * later starts still owe their calls or wait for them. See journal/one-pacer.md.
 */
final class AnswerDelay implements Signal {
  /** So many answers make a round, or a run. */
  static final int SAMPLES = 8;

  /** The part of a call's timeout that a queue may use, if the answers are posted. */
  private static final double PART_FOR_POSTS = 0.01;

  /** A response's age includes more of a busy lane's delays, which are no business of this. */
  private static final double PART_FOR_RESPONSES = 0.125;

  /** Ages that change more slowly than this, against the clock, stand still. */
  private static final double LEAST_SLOPE = 0.125;

  /** A queue is drained at this part of the capacity. That bounds what a false alarm can cost. */
  private static final double DRAIN = 0.5;

  /** Quick posts allow starts only this much above the capacity so far, as in TCP's slow start. */
  private static final double RISE = 1.5;

  /** The slow start begins at so many starts a millisecond. */
  private static final double FIRST_RATE = 0.128;

  /** At this time, answers of this age showed that the calls of so many starts were done. */
  private record Mark(double millis, double age, double starts) {
    double madeAt() {
      return millis - age;
    }
  }

  private final String service;
  private final AdmissionTimings timings;
  private final RecentCount starts;
  private final Deque<Mark> marks = new ArrayDeque<>();

  private LongSummaryStatistics round = new LongSummaryStatistics();
  private double sumOfTimes;
  private long roundBeganAt;
  private long roundMillis;
  private long answeredAt;
  private boolean posts;

  /** The first of a run of late answers, and the run's calls that are newer than all before it. */
  private @Nullable Mark run;

  private int runLength;
  private int newerInRun;
  private long newestBeforeRun = Long.MIN_VALUE;
  private long newest = Long.MIN_VALUE;

  /** The round since which the ages have been late, and have stood still. */
  private @Nullable Mark still;

  /** When the latest drain began, and when its last late round ended. */
  private long drainFrom;

  private long drainUntil = Long.MIN_VALUE;
  private boolean drains;

  private double leadMillis;
  private double lowestMillis = UNLIMITED;
  private double ownMillis = UNLIMITED;
  private double spreadMillis;
  private double allowedMillis;
  private double capacity;
  private long queuedUntil = Long.MIN_VALUE;

  AnswerDelay(String service, AdmissionTimings timings, RecentCount starts, long now) {
    this.service = service;
    this.timings = timings;
    this.starts = starts;
    this.answeredAt = now;
    this.roundBeganAt = now;
  }

  /**
   * @param lead from the workflow's start to the call
   */
  void answered(long now, long age, long lead, long timeoutMillis, boolean posted) {
    if (age > RecentCount.MILLIS / 2) {
      return; // Today's starts have not caused it.
    }
    boolean hasPaused = now - answeredAt > Math.max(2.0 * roundMillis, allowedMillis);
    if (hasPaused && ownMillis != UNLIMITED && !hasQueue(now)) {
      ownMillis = UNLIMITED; // A queue is never silent, so what follows a pause is not late.
      beginRound(now);
    }
    answeredAt = now;
    posts = posted;
    double weight = marks.isEmpty() ? round.getCount() + 1 : SAMPLES * SAMPLES;
    leadMillis += (Math.min(lead, RecentCount.MILLIS / 2) - leadMillis) / weight;
    lookForAQueue(now, age);
    round.accept(age);
    sumOfTimes += (double) now;
    if (round.getCount() >= SAMPLES && now - roundBeganAt >= timings.limitStepMillis) {
      endRound(now, timeoutMillis);
      roundMillis = now - roundBeganAt;
      beginRound(now);
    }
  }

  private void beginRound(long now) {
    round = new LongSummaryStatistics();
    sumOfTimes = 0;
    roundBeganAt = now;
  }

  private void lookForAQueue(long now, long age) {
    if (!isLate((double) age)) {
      run = null;
    } else if (run == null) {
      run = new Mark((double) now, (double) age, 0);
      runLength = newerInRun = 0;
      newestBeforeRun = newest;
    } else if (!hasQueue(now)) {
      runLength++;
      newerInRun += now - age > newestBeforeRun ? 1 : 0;
      if (runLength >= SAMPLES) {
        if (2 * newerInRun > runLength && hasRisen(run, (double) now, (double) age)) {
          keepPacing(now);
        }
        run = null;
      }
    }
    newest = Math.max(newest, now - age);
  }

  private void endRound(long now, long timeoutMillis) {
    double age = round.getAverage();
    double time = sumOfTimes / round.getCount();
    var mark = new Mark(time, age, starts.countAt((long) (time - age - leadMillis)));
    var first = oldestOfAFewRounds(mark);
    double servedRate = Math.max(1, mark.starts - first.starts) / Math.max(1, time - first.millis);
    if (mark == first) {
      servedRate = 0;
    }
    boolean wasThrottled = first.madeAt() - leadMillis < drainUntil;
    boolean wasBusy = hasRisen(first, time, age) || (isRaised(age) && !wasThrottled);
    if (servedRate > capacity || wasBusy || !hasQueue(now)) {
      capacity += (servedRate - capacity) / 2;
    }
    if (!isLate(age)) {
      spreadMillis += (age - round.getMin() - spreadMillis) / 4;
    }
    lowestMillis = Math.min(lowestMillis, age);
    ownMillis = Math.min(ownMillis, age);
    double noise = Math.max(2 * spreadMillis, (ownMillis + leadMillis) / 4);
    // A queue moves by whole starts, so it cannot be kept shorter than two of them.
    noise = Math.max(noise, hasQueue(now) ? 2 / capacity : 0);
    double part = posts ? PART_FOR_POSTS : PART_FOR_RESPONSES;
    allowedMillis = Math.max(part * timeoutMillis, Math.min(noise, timeoutMillis / 4.0));
    if (hasQueue(now)) {
      judge(now, mark);
    } else {
      drains = false;
    }
  }

  private void judge(long now, Mark mark) {
    double span = (double) timings.floodedWaitMillis;
    double chance = LEAST_SLOPE * span + mark.age - round.getMin();
    drainFrom = drains ? drainFrom : now;
    if (!drains || mark.madeAt() - leadMillis < drainFrom) {
      still = null;
    } else if (still == null || Math.abs(mark.age - still.age) > chance) {
      still = mark;
    } else if (mark.millis - still.millis >= span) {
      ownMillis = mark.age;
    }
    // Homes share a service, so that verdict can be wrong. It wears off while the flood lasts.
    ownMillis -=
        (ownMillis - lowestMillis) * Math.min(1, (double) roundMillis / RecentCount.MILLIS);
    drains = isLate(mark.age);
    drainUntil = drains ? now : drainUntil;
    if (isRaised(mark.age)) {
      keepPacing(now);
    }
  }

  /** If the pace ended now, all the starts that wait for it would rush in. */
  @Override
  public void startsStandInLine(long now) {
    if (hasQueue(now)) {
      keepPacing(now);
    }
  }

  /**
   * Adds a round, and returns one that is old enough to measure a rate from. A shared queue may
   * serve its homes in turns, so that takes at least as long as a call.
   */
  private Mark oldestOfAFewRounds(Mark latest) {
    marks.add(latest);
    var first = marks.removeFirst();
    while (marks.size() > SAMPLES * SAMPLES
        || (marks.size() > SAMPLES / 2
            && latest.starts - marks.getFirst().starts >= 2 * SAMPLES
            && marks.getFirst().millis <= latest.madeAt())) {
      first = marks.removeFirst();
    }
    marks.addFirst(first);
    return first;
  }

  private static boolean hasRisen(Mark since, double millis, double age) {
    return age - since.age > LEAST_SLOPE * Math.max(1, millis - since.millis);
  }

  private boolean isLate(double age) {
    return age - ownMillis > allowedMillis;
  }

  private boolean isRaised(double age) {
    return age - ownMillis > allowedMillis / 4;
  }

  private void keepPacing(long now) {
    queuedUntil = now + timings.paceMemoryMillis + (long) (2 * (leadMillis + ownMillis));
  }

  private boolean hasQueue(long now) {
    return now < queuedUntil && capacity > 0;
  }

  private boolean startsSlowly(long now) {
    return posts
        && leadMillis + ownMillis + allowedMillis < timings.floodedWaitMillis
        && now - answeredAt < timings.paceMemoryMillis;
  }

  boolean mayLimit(long now) {
    return hasQueue(now) || startsSlowly(now);
  }

  boolean isUnusedSince(long millis) {
    return answeredAt < millis;
  }

  @Override
  public double rate(long now) {
    if (!hasQueue(now)) {
      return startsSlowly(now) ? Math.max(RISE * capacity, FIRST_RATE) : UNLIMITED;
    }
    var done = marks.getLast();
    double allDoneAt = done.millis + (starts.count() - done.starts) / capacity;
    double waitMillis = allDoneAt - now - leadMillis - ownMillis;
    // The starts of a lead's time are still on their way, so a long one allows only a slow rise.
    double rise = Math.min(RISE, 1 + allowedMillis / 2 / leadMillis);
    double part = Math.min(rise, Signal.partOfCapacity(waitMillis, allowedMillis));
    return capacity * (drains ? DRAIN : Math.max(DRAIN, part));
  }

  @Override
  public String reason() {
    var why = posts ? "the answers that '%s' posts are falling behind" : "'%s' is falling behind";
    return Signal.wouldTimeOut(why.replace("%s", service));
  }
}
