package dev.fermata.core.admission;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.AdmissionTimings;

/**
 * The permit of a large request. It measures for how long the event loop is blocked while it is
 * held, and keeps its place for as long again after its release.
 *
 * <p>The steps of a large request cannot be interrupted, so a small request would wait for one of
 * them before each of its own steps. The pause lets it take many steps in a row. A request that is
 * large but cheap, such as one long string, blocks nothing and gets no pause.
 *
 * <p>While a shard is down, the holder may be waiting for it. The permit then lasts only for one
 * probe.
 */
final class LargePermit implements Permit {

  private final Loop loop;
  private final AdmissionTimings timings;
  private final Runnable finished;
  private final long lapsesAt;
  private Loop.Timer probe;
  private long probeDueAt;
  private long blockedMillis;
  private boolean released;

  LargePermit(Loop loop, boolean inOutage, Runnable finished) {
    this.loop = loop;
    this.timings = loop.timings().admission();
    this.finished = finished;
    this.lapsesAt = loop.millis() + (inOutage ? 0 : timings.largePermitMillis);
    this.probeDueAt = loop.millis() + timings.largeProbeMillis;
    this.probe = loop.after(timings.largeProbeMillis, this::onProbe);
  }

  @Override
  public void release() {
    if (!released) {
      released = true;
      probe.cancel();
      loop.after(Math.min(blockedMillis + lateness(), timings.largePermitMillis), finished);
    }
  }

  private void onProbe() {
    if (loop.millis() >= lapsesAt) {
      release();
      return;
    }
    blockedMillis += lateness();
    probeDueAt = loop.millis() + timings.largeProbeMillis;
    probe = loop.after(timings.largeProbeMillis, this::onProbe);
  }

  private long lateness() {
    return Math.max(0, loop.millis() - probeDueAt);
  }
}
