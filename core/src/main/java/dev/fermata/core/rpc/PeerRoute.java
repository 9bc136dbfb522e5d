package dev.fermata.core.rpc;

import org.jspecify.annotations.Nullable;

/** What a lane knows of its way to one node. Times are ticks of its {@link RelayNetwork}. */
final class PeerRoute {
  static final long NEVER = Long.MIN_VALUE / 2;

  /** The node that carries our packets, while the direct link does not. */
  @Nullable String relay;

  /** One that has brought an echo back, and takes over unless the direct link does so too. */
  @Nullable String offer;

  long usedAt;

  /** When the oldest packet left that should have been answered by now. */
  long unansweredSince = NEVER;

  /** Only an echo over the direct link ends a doubt: hearing a node does not show that it hears. */
  long doubtedSince = NEVER;

  long provenAt = NEVER;
  long relayProvenAt = NEVER;

  PeerRoute(long now) {
    usedAt = now;
  }

  boolean isInDoubt() {
    return doubtedSince != NEVER;
  }

  void doubt(long now) {
    if (!isInDoubt()) {
      doubtedSince = now;
    }
  }

  void prove(long now) {
    provenAt = now;
    doubtedSince = NEVER;
    unansweredSince = NEVER;
    offer = null;
  }
}
