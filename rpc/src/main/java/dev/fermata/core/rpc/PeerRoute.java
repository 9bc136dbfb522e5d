package dev.fermata.core.rpc;

import org.jspecify.annotations.Nullable;

/** A lane's route to one node. Times are ticks of its {@link RelayNetwork}. */
final class PeerRoute {
  static final long NEVER = Long.MIN_VALUE / 2;

  /** The node that relays our packets while the direct link is broken. */
  @Nullable String relay;

  /** A relay that works. It is taken at {@link #offerDueAt}, unless the present route answers. */
  @Nullable String offer;

  long offerDueAt;

  /** Whether packets already go through the offered relay, since the node has sent by that way. */
  boolean tentative;

  long usedAt;

  /** When the oldest packet that still awaits an answer was sent. */
  long unansweredSince = NEVER;

  /**
   * Since when the direct link is suspected. Once a relay is in use, only an echo over the link
   * ends that, as it may be one-way.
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

  /** The relay that packets go through now, if any. */
  @Nullable String via() {
    return tentative ? offer : relay;
  }

  /** Keeps the offer that is due first. */
  void offer(String node, long dueAt) {
    if (offer == null || dueAt < offerDueAt) {
      offer = node;
      offerDueAt = dueAt;
    }
  }

  void dropOffer() {
    offer = null;
    tentative = false;
  }

  void endSuspicion() {
    suspectSince = NEVER;
    unansweredSince = NEVER;
    dropOffer();
  }
}
