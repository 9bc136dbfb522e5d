package dev.fermata.stubs;

/** Is told all that the stubs see and do, on their event loops. */
public interface Witness {
  Witness NOBODY = new Witness() {};

  default void visited(Visit visit) {}

  /** A deferred answer was posted until the cluster recorded it, or refused it for good. */
  default void replied(Visit visit, long sentAt, long endedAt, boolean recorded) {}
}
