package dev.fermata.stubs;

/** Receives every request and reply of the stubs, on their event loops. */
public interface StubListener {
  StubListener NOBODY = new StubListener() {};

  default void visited(ReceivedCall call) {}

  /** The response to a request has left well after its {@code respondedAt}, on a busy machine. */
  default void respondedLate(ReceivedCall call, long leftAt) {}

  /** A worker has a lease on a call, which is surely in force from now until this time. */
  default void leased(ReceivedCall call, String lease, long until) {}

  /** A deferred answer was posted until the cluster recorded it, or refused it for good. */
  default void replied(ReceivedCall call, long sentAt, long endedAt, boolean recorded) {}
}
