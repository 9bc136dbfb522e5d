package dev.fermata.core.home.leader;

import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.port.Loop;

/** Continues a leader's long work in a later turn of its loop, for as long as it leads. */
final class Slices {
  private final Loop loop;
  private final LaneScheduler scheduler;
  private final int shard;
  private boolean closed;

  Slices(Loop loop, LaneScheduler scheduler, int shard) {
    this.scheduler = scheduler;
    this.shard = shard;
    this.loop = loop;
  }

  /** It first lets a moment pass, since a slice may only find that it must wait again. */
  void next(Runnable slice) {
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

  void close() {
    closed = true;
  }
}
