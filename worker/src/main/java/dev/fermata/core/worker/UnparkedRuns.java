package dev.fermata.core.worker;

import dev.fermata.core.port.IntrusiveList;
import dev.fermata.core.port.Loop;
import java.util.function.Consumer;

/**
 * The waiting runs that put off the append of their progress, since an answer that comes soon would
 * make it needless.
 *
 * <p>Putting it off in vain costs more than the append: the run stays on the heap meanwhile, and
 * its home writes the workflow twice. So a run parks at once where others have lately waited in
 * vain.
 */
final class UnparkedRuns {
  private final Loop loop;
  private final Consumer<Run> park;
  private final HitRates hitRates = new HitRates();

  /** Each has the time at which it began to wait. The oldest is first. */
  private final IntrusiveList<Run> runs = new IntrusiveList<>();

  UnparkedRuns(Loop loop, Consumer<Run> park) {
    this.loop = loop;
    this.park = park;
  }

  void add(Run run) {
    if (run.unparkedRate == null) {
      var hitRate = hitRates.at(run);
      if (!hitRate.keepsAnother()) {
        park.accept(run);
        return;
      }
      run.unparkedRate = hitRate;
    }
    runs.add(run.asUnparked, loop.millis());
  }

  /** The run has been given an answer. It keeps its place, so its append is not put off anew. */
  void answered(Run run) {
    note(run, true);
    release(run);
  }

  void remove(Run run) {
    release(run);
    run.asUnparked.remove();
  }

  /**
   * @param all whether memory is short, so that none may wait any longer
   */
  void parkOverdue(boolean all) {
    long longAgo = loop.millis() - loop.timings().workflow().parkAfterMillis;
    while (!runs.isEmpty() && (all || runs.first().value <= longAgo)) {
      var run = runs.first().item;
      if (runs.first().value <= longAgo) {
        note(run, false);
      }
      remove(run);
      park.accept(run);
    }
  }

  private static void note(Run run, boolean wasAnswered) {
    if (run.unparkedRate != null) {
      run.unparkedRate.add(wasAnswered);
    }
  }

  private static void release(Run run) {
    if (run.unparkedRate != null) {
      run.unparkedRate.release();
      run.unparkedRate = null;
    }
  }
}
