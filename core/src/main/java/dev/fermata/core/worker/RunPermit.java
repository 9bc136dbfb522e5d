package dev.fermata.core.worker;

import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Permit;
import dev.fermata.core.admission.Priority;
import org.jspecify.annotations.Nullable;

/** A run's place in its lane's scheduler, from a wake until it waits again or its commit ends. */
final class RunPermit {
  private @Nullable Permit held;
  private boolean queued;

  /** Calls back when the run may go on: at once if it has a permit, and once for all who wait. */
  void acquire(LaneScheduler scheduler, int flow, Runnable then) {
    if (held != null) {
      then.run();
    } else if (!queued) {
      queued = true;
      scheduler.submit(
          Priority.RESUME,
          flow,
          permit -> {
            queued = false;
            held = permit;
            then.run();
          });
    }
  }

  void release() {
    if (held != null) {
      held.release();
      held = null;
    }
  }
}
