package dev.fermata.replication;

import dev.fermata.replication.host.Host;

/**
 * Decides when a replica's saved state is made durable. Each flush makes files and syncs, so a
 * group that writes little, and whose restart therefore replays little, flushes less often.
 */
final class FlushSchedule {
  private static final int MAX_PERIODS = 6;
  private static final int BUDGET_CHECKS_IN_A_PERIOD = 10;

  private final Host host;
  private long periodEndsAt;
  private long checksBudgetAt;
  private int periodsSinceFlush;
  private long logBytes;
  private boolean flushRequested;
  private boolean flushing;

  FlushSchedule(Host host) {
    this.host = host;
    // Jitter keeps the groups of a node from all flushing at once.
    periodEndsAt = host.now() + host.loop.random().nextLong(host.settings.flushMillis());
  }

  void onCommitted(int bytes) {
    logBytes += bytes;
  }

  /** Makes the next flush come after one period, however little was written. */
  void requestFlush() {
    flushRequested = true;
  }

  /** Makes the next flush come now. */
  void hurry() {
    requestFlush();
    periodEndsAt = host.now();
  }

  /** True several times in each period, since a disk can fill within one. */
  boolean isTimeToCheckTheBudget() {
    if (host.now() < checksBudgetAt) {
      return false;
    }
    checksBudgetAt = host.now() + host.settings.flushMillis() / BUDGET_CHECKS_IN_A_PERIOD;
    return true;
  }

  /** True once in each period. */
  boolean startsPeriod() {
    if (host.now() < periodEndsAt) {
      return false;
    }
    periodEndsAt = host.now() + host.settings.flushMillis();
    periodsSinceFlush = Math.min(MAX_PERIODS, periodsSinceFlush + 1);
    return true;
  }

  /** Says whether this period has a flush. If so, the caller makes it and calls {@link #end}. */
  boolean tryBegin() {
    boolean busy = flushRequested || logBytes >= host.settings.keptLogBytes() / 4;
    if (flushing || !(busy || periodsSinceFlush == MAX_PERIODS)) {
      return false;
    }
    flushing = true;
    flushRequested = false;
    periodsSinceFlush = 0;
    logBytes = 0;
    return true;
  }

  void end() {
    flushing = false;
  }
}
