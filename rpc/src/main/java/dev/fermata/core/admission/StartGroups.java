package dev.fermata.core.admission;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.AdmissionTimings;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets the workflows that clients start on a busy node begin in groups. The steps of a group then
 * share their packets and log entries, and find their code in the cache. That leaves the lanes more
 * time, and shortens every commit, for a start that comes a few milliseconds later.
 *
 * <p>The groups of all lanes and nodes leave at the same ticks of the wall clock, so that they meet
 * at their homes. A wrong clock costs only that gain. See journal/start-groups.md.
 */
public final class StartGroups {
  /** A larger group would save nothing more. This also bounds the memory of those that wait. */
  static final int MAX_STARTS = 128;

  private final Loop loop;
  private List<Runnable> waiting = new ArrayList<>();
  private boolean timerIsSet;

  public StartGroups(Loop loop) {
    this.loop = loop;
  }

  /** Runs the start at once, or with the next group. No start overtakes another. */
  public void add(Runnable start) {
    if (waiting.isEmpty() && !loop.isBusy()) {
      start.run();
      return;
    }
    waiting.add(start);
    if (waiting.size() == MAX_STARTS) {
      release();
    } else if (!timerIsSet) {
      timerIsSet = true;
      long period = AdmissionTimings.START_GROUP_MILLIS;
      loop.after(period - Math.floorMod(loop.wallMillis(), period), this::onTick);
    }
  }

  private void onTick() {
    timerIsSet = false;
    release();
  }

  private void release() {
    var group = waiting;
    waiting = new ArrayList<>();
    group.forEach(Runnable::run);
  }
}
