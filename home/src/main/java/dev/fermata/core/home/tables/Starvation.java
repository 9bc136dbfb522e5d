package dev.fermata.core.home.tables;

import dev.fermata.core.schema.Setbacks;
import dev.fermata.core.schema.StatusOrBuilder;

/**
 * Tells a workflow that keeps being rewound from one that is merely long. A rewind to a later event
 * than any before shows progress, and the count begins anew. See journal/starving-waits.md.
 */
public final class Starvation {
  /** Contenders for a hot tuple take turns, and need about three rewinds at most. */
  public static final int REWINDS = 10;

  private Starvation() {}

  public static boolean isStarving(StatusOrBuilder status) {
    return status.getSetbacks().getCount() >= REWINDS;
  }

  /** Returns the setbacks so far, followed by more. */
  public static Setbacks after(Setbacks soFar, Setbacks more) {
    return more.getEvent() > soFar.getEvent()
        ? more
        : more.toBuilder()
            .setEvent(soFar.getEvent())
            .setCount(soFar.getCount() + more.getCount())
            .build();
  }
}
