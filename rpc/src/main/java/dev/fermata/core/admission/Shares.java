package dev.fermata.core.admission;

import dev.fermata.core.port.Loop;
import org.jspecify.annotations.Nullable;

/** Knows whether several namespaces use a lane, and so into how many parts its time is divided. */
final class Shares {
  private final Loop loop;

  /** The share that was used last, and when. */
  private @Nullable Share latest;

  private long latestUsedAt;

  /** When any other was last used. */
  private long otherUsedAt = Long.MIN_VALUE;

  private boolean severalInUse;
  private int busy;

  /** Whether work is being timed, so that a part of it is not charged again. */
  boolean isCharging;

  Shares(Loop loop) {
    this.loop = loop;
  }

  void noteUse(Share share) {
    long now = loop.millis();
    if (latest != null && latest != share) {
      otherUsedAt = latestUsedAt;
    }
    latest = share;
    latestUsedAt = now;
    refresh(now);
  }

  /** Notes how many namespaces have tasks waiting. */
  void noteBusy(int count) {
    busy = count;
    refresh(loop.millis());
  }

  private void refresh(long now) {
    severalInUse = otherUsedAt > now - loop.timings().admission().inUseMillis;
  }

  boolean areSeveralInUse() {
    return severalInUse;
  }

  /** Those that are in use but not busy have no part of their own, since they need little. */
  int parts() {
    return Math.max(2, busy);
  }
}
