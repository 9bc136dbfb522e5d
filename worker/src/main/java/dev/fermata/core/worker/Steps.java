package dev.fermata.core.worker;

import dev.fermata.core.admission.Share;
import dev.fermata.core.port.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/** Gives the runs of one namespace their steps, within its {@link Share} of the lane. */
final class Steps {
  private final Loop loop;
  private final Share share;

  /**
   * The runs that have used up a time slice. They continue one at a time, between the lane's other
   * work.
   */
  private final Queue<Run> yielded = new ArrayDeque<>();

  Steps(Loop loop, Share share) {
    this.loop = loop;
    this.share = share;
  }

  void add(Run run) {
    loop.soon(() -> advance(run));
  }

  void addYielded(Run run) {
    yielded.add(run);
    if (yielded.size() == 1) {
      loop.after(0, this::advanceYielded);
    }
  }

  private void advance(Run run) {
    if (share.isResting()) {
      share.afterRest(() -> run.advance(false));
    } else {
      run.advance(false);
    }
  }

  private void advanceYielded() {
    if (share.isResting()) {
      share.afterRest(this::advanceYielded);
      return;
    }
    var run = yielded.element();
    long began = loop.millis();
    boolean risky = run.supervision.isLikelyToOverrun();
    run.advance(true);
    yielded.remove();
    if (!yielded.isEmpty()) {
      // Runs that are likely to exceed their CPU limit get at most half of the lane's time.
      loop.after(risky ? loop.millis() - began : 0, this::advanceYielded);
    }
  }
}
