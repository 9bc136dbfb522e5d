package dev.fermata.core.admission;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.AdmissionTimings;

/**
 * The permit of a large request. It measures for how long the event loop is blocked while it is
 * held, and keeps its place for as long again after its release. Most of its steps pass no queue,
 * so its namespace is charged that time too.
 *
 * <p>The steps of a large request cannot be interrupted, so a small request would wait for one of
 * them before each of its own steps. The pause lets it take many steps in a row. A request that is
 * large but cheap, such as one long string, blocks nothing and gets no pause.
 */
final class LargePermit implements Permit {

  private final Loop loop;
  private final AdmissionTimings timings;
  private final Share share;
  private final Runnable finished;
  private final long lapsesAt;
  private Loop.Timer probe;
  private long probeDueAt;
  private long blockedMillis;
  private boolean released;

  LargePermit(Loop loop, Share share, Runnable finished) {
    this.share = share;
    this.loop = loop;
    this.timings = loop.timings().admission();
    this.finished = finished;
    this.lapsesAt = loop.millis() + timings.largePermitMillis;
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
    share.chargeLast(lateness());
    probeDueAt = loop.millis() + timings.largeProbeMillis;
    probe = loop.after(timings.largeProbeMillis, this::onProbe);
  }

  private long lateness() {
    return Math.max(0, loop.millis() - probeDueAt);
  }
}
