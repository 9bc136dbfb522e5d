package dev.fermata.stubs;

/** Is told all that the stubs see and do, on their event loops. */
public interface StubListener {
  StubListener NOBODY = new StubListener() {};

  default void visited(ReceivedCall call) {}

  /** A deferred answer was posted until the cluster recorded it, or refused it for good. */
  default void replied(ReceivedCall call, long sentAt, long endedAt, boolean recorded) {}
}
