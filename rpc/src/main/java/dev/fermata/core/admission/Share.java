package dev.fermata.core.admission;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.AdmissionTimings;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Queue;

/**
 * One namespace's share of a lane's time, as a token bucket. Once it is used up, the namespace
 * <i>rests</i>, even if the lane is then idle. A step cannot be interrupted, so on a lane that is
 * kept full another's request would wait for one before each of its own.
 *
 * <p>Invariant: a namespace that has the lane to itself is not charged, and so does not rest.
 */
public final class Share {
  static final Comparator<Share> LEAST_USED = Comparator.comparingLong(it -> it.earnedAtMicros);

  private final Shares all;
  private final Loop loop;
  private final AdmissionTimings timings;
  private final Queue<Runnable> waiting = new ArrayDeque<>();

  /** When it will have earned all the time that it has used. */
  private long earnedAtMicros;

  Share(Shares all, Loop loop) {
    this.all = all;
    this.loop = loop;
    this.timings = loop.timings().admission();
    this.earnedAtMicros = loop.micros() - timings.shareCreditMicros;
  }

  /** Does some of the namespace's work now, and charges it the time. */
  public void charge(Runnable work) {
    if (!all.areSeveralInUse() || all.isCharging) {
      work.run();
      return;
    }
    long began = loop.micros();
    all.isCharging = true;
    try {
      work.run();
    } finally {
      all.isCharging = false;
    }
    long now = loop.micros();
    long from = Math.max(earnedAtMicros, began - timings.shareCreditMicros);
    earnedAtMicros = Math.min(from + all.parts() * (now - began), now + timings.maxRestMicros);
  }

  public boolean isResting() {
    return all.areSeveralInUse() && earnedAtMicros > loop.micros();
  }

  /** Runs a task after the rest, and after those that waited before it. */
  public void afterRest(Runnable task) {
    waiting.add(task);
    if (waiting.size() == 1) {
      awaitTurn();
    }
  }

  /** Each task is a turn of its own, so that what it schedules is charged before the next. */
  private void awaitTurn() {
    if (isResting()) {
      loop.after(Math.ceilDiv(earnedAtMicros - loop.micros(), 1_000), this::takeTurn);
    } else {
      loop.soon(this::takeTurn);
    }
  }

  private void takeTurn() {
    if (!isResting()) {
      waiting.element().run();
      waiting.remove();
    }
    if (!waiting.isEmpty()) {
      awaitTurn();
    }
  }
}
