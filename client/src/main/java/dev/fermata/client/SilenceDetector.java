package dev.fermata.client;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Notices that a node which was in use has fallen silent. A machine that loses power resets no
 * connection, and a long poll is silent anyway, so only a probe can tell.
 *
 * <p>It probes when responses have stopped, and rests once the probe is answered. So a busy node
 * gets no probes, and an idle one gets one after each use. Time is counted in ticks, so that a
 * pause of this process is not held against the node.
 */
final class SilenceDetector {
  private static final Duration TICK = Duration.ofMillis(50);
  private static final int TICKS_UNTIL_PROBING = 2;

  /** The cluster itself waits about as long, so an earlier repeat would find no new leader. */
  private static final int FEWEST_TICKS_FOR_A_PROBE = 3;

  /** A probe may take this many times as long as the slowest recent one. */
  private static final int MARGIN = 2;

  /** Each probe lets the slowest one count for this much less. */
  private static final double FADE = 0.9;

  private final Pool pool;
  private final BooleanSupplier isAwaited;
  private final Runnable probe;
  private final Runnable onSilence;
  private boolean ticking;
  private int silentTicks;

  /** Whether the node was used since the last probe was sent. */
  private boolean used;

  private double slowestProbeNanos;

  /** {@code probe} asks the node anything, and must report the answer to {@link #onProbed}. */
  SilenceDetector(Pool pool, BooleanSupplier isAwaited, Runnable probe, Runnable onSilence) {
    this.pool = pool;
    this.isAwaited = isAwaited;
    this.probe = probe;
    this.onSilence = onSilence;
  }

  /** Is told of each request that another node could answer as well. */
  synchronized void watch() {
    used = true;
    if (!ticking) {
      ticking = true;
      silentTicks = 0;
      pool.after(TICK, this::tick);
    }
  }

  synchronized void onResponse() {
    silentTicks = 0;
  }

  synchronized void onProbed(long tookNanos) {
    slowestProbeNanos = Math.max((double) tookNanos, FADE * slowestProbeNanos);
  }

  private void tick() {
    step().run();
  }

  /** Returns what to do outside the lock. */
  private synchronized Runnable step() {
    silentTicks++;
    if (silentTicks > TICKS_UNTIL_PROBING + ticksForAProbe()) {
      ticking = false;
      return onSilence;
    }
    if (silentTicks == TICKS_UNTIL_PROBING && !(used && isAwaited.getAsBoolean())) {
      ticking = false;
      return () -> {};
    }
    pool.after(TICK, this::tick);
    if (silentTicks != TICKS_UNTIL_PROBING) {
      return () -> {};
    }
    used = false;
    return probe;
  }

  private double ticksForAProbe() {
    return Math.max(FEWEST_TICKS_FOR_A_PROBE, MARGIN * slowestProbeNanos / (double) TICK.toNanos());
  }
}
