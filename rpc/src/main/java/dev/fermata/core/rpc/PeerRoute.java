package dev.fermata.core.rpc;

import org.jspecify.annotations.Nullable;

/** A lane's route to one node. Times are ticks of its {@link RelayNetwork}. */
final class PeerRoute {
  static final long NEVER = Long.MIN_VALUE / 2;

  /** The node that relays our packets while the direct link is broken. */
  @Nullable String relay;

  /** A relay that has answered a probe. It is used unless the direct link answers too. */
  @Nullable String offer;

  long usedAt;

  /** When the oldest packet that still awaits an answer was sent. */
  long unansweredSince = NEVER;

  /**
   * Since when the direct link is suspected. Only an echo over it ends that, as a link may be
   * one-way.
   */
  long suspectSince = NEVER;

  long provenAt = NEVER;
  long relayProvenAt = NEVER;

  PeerRoute(long now) {
    usedAt = now;
  }

  boolean isSuspect() {
    return suspectSince != NEVER;
  }

  void suspect(long now) {
    if (!isSuspect()) {
      suspectSince = now;
    }
  }

  void prove(long now) {
    provenAt = now;
    suspectSince = NEVER;
    unansweredSince = NEVER;
    offer = null;
  }
}
