package dev.fermata.api;

import java.util.List;

/**
 * What came of {@link Flow#reserve}, {@link Flow#resize} or {@link Flow#renew}.
 *
 * @param <T> the type of the channel's tuples
 * @param outcome whether the copies were reserved, or why not
 * @param tuples the copies that were reserved and taken; empty unless it was granted
 */
public record Reserved<T extends Record>(Outcome outcome, List<Copies<T>> tuples) {
  /** How a reservation has come out. */
  public enum Outcome {
    /** The copies are taken, and no other workflow can commit their take until the time is up. */
    GRANTED,
    /** Too few copies exist. As after a failed {@code tryTake}, that is still so at the commit. */
    TOO_FEW,
    /**
     * Others had reserved too many of the copies. They may give them up at any moment. A refused
     * change is also this, whatever its reason, so that new stock does not rewind the workflow.
     */
    CONTESTED
  }

  /** Whether the workflow has the copies. */
  public boolean isGranted() {
    return outcome == Outcome.GRANTED;
  }

  /** Whether only the reservations of others were in the way. */
  public boolean isContested() {
    return outcome == Outcome.CONTESTED;
  }

  /** The first tuple. Throws {@link IllegalStateException} unless the reservation was granted. */
  public T tuple() {
    if (tuples.isEmpty()) {
      throw new IllegalStateException("No tuple was reserved: " + outcome + ".");
    }
    return tuples.get(0).tuple();
  }
}
