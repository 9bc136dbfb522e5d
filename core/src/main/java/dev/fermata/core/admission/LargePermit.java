package dev.fermata.core.admission;

import dev.fermata.core.port.Loop;

/**
 * The permit of a large request. It measures for how long the event loop is blocked while it is
 * held, and keeps its place for as long again after its release.
 *
 * <p>The steps of a large request cannot be interrupted, so a small request would wait for one of
 * them before each of its own steps. The pause lets it take many steps in a row. A request that is
 * large but cheap, such as one long string, blocks nothing and gets no pause.
 */
final class LargePermit implements Permit {
  private static final long PROBE_MILLIS = 5;

  /** A request that takes longer waits for something else, such as a shard without a leader. */
  private static final long LAPSE_MILLIS = 2_000;

  private final Loop loop;
  private final Runnable finished;
  private final long lapsesAt;
  private Loop.Timer probe;
  private long probeDueAt;
  private long blockedMillis;
  private boolean released;

  LargePermit(Loop loop, Runnable finished) {
    this.loop = loop;
    this.finished = finished;
    this.lapsesAt = loop.millis() + LAPSE_MILLIS;
    this.probeDueAt = loop.millis() + PROBE_MILLIS;
    this.probe = loop.after(PROBE_MILLIS, this::onProbe);
  }

  @Override
  public void release() {
    if (!released) {
      released = true;
      probe.cancel();
      loop.after(Math.min(blockedMillis + lateness(), LAPSE_MILLIS), finished);
    }
  }

  private void onProbe() {
    if (loop.millis() >= lapsesAt) {
      release();
      return;
    }
    blockedMillis += lateness();
    probeDueAt = loop.millis() + PROBE_MILLIS;
    probe = loop.after(PROBE_MILLIS, this::onProbe);
  }

  private long lateness() {
    return Math.max(0, loop.millis() - probeDueAt);
  }
}
