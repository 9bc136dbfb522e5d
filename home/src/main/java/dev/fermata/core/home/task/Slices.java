package dev.fermata.core.home.task;

import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.port.Loop;

/**
 * Schedules slices of a leader's long work in later turns of the event loop, until the leader steps
 * down.
 */
public final class Slices {
  private final Loop loop;
  private final LaneScheduler scheduler;
  private final int shard;
  private boolean closed;

  public Slices(Loop loop, LaneScheduler scheduler, int shard) {
    this.scheduler = scheduler;
    this.shard = shard;
    this.loop = loop;
  }

  /**
   * Schedules a slice after a millisecond. The delay avoids a busy loop when a slice only finds
   * that it must wait again.
   */
  public void next(Runnable slice) {
    loop.after(
        1,
        () ->
            scheduler.slice(
                shard,
                () -> {
                  if (!closed) {
                    slice.run();
                  }
                }));
  }

  public void close() {
    closed = true;
  }
}
