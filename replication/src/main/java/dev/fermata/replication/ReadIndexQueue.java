package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import java.util.ArrayDeque;

/**
 * Calls that wait to hear that their leader still leads. Any answer from a proven voter will do, if
 * it is to a message sent after the call. The calls of one turn share a ping, and so do all that
 * come while two pings are out: the pings then follow the round trip, and not the load.
 */
final class ReadIndexQueue {
  /** Waits for answers to anything later than {@code round}. */
  private record Waiter(long round, Runnable confirmed) {}

  private final Guard guard;
  private final Leadership leadership;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long pingedAfterRound = -1;
  private long earlierPingAfterRound = -1;
  private long pingedAt;

  ReadIndexQueue(Guard guard, Leadership leadership) {
    this.guard = guard;
    this.leadership = leadership;
  }

  void add(Runnable confirmed) {
    waiters.add(new Waiter(guard.post.round(), confirmed));
  }

  /** Answers those that may be. Calls that they make in turn wait for the next time. */
  void release() {
    if (waiters.isEmpty()) {
      return;
    }
    long confirmed = confirmedRound();
    for (int n = waiters.size(); n > 0 && waiters.element().round < confirmed; n--) {
      waiters.remove().confirmed.run();
    }
  }

  /** Whether there is a waiter that no ping speaks for, and room for one more ping. */
  boolean isPingDue() {
    return !waiters.isEmpty()
        && waiters.getLast().round > pingedAfterRound
        && confirmedRound() > earlierPingAfterRound;
  }

  /** An entry is about to be sent, and its answers will serve as well as a ping's. */
  void onEntry() {
    pingedAfterRound = guard.post.round();
    pingedAt = guard.host.now();
  }

  /**
   * Pings the voters if that is due and no entry is about to do it, or if the last ping or entry
   * has been out for long.
   */
  void ask(boolean entryFollows) {
    long now = guard.host.now();
    if (waiters.isEmpty()
        || (now - pingedAt <= Host.TICK_MILLIS && (entryFollows || !isPingDue()))) {
      return;
    }
    earlierPingAfterRound = pingedAfterRound;
    pingedAfterRound = guard.post.round();
    pingedAt = now;
    for (String voter : guard.engine.voters()) {
      // A voter that is down is pinged on the tick.
      if (!voter.equals(guard.host.self) && leadership.follower(voter).isUp(now)) {
        leadership.ping(leadership.follower(voter));
      }
    }
  }

  private long confirmedRound() {
    return leadership.reachedByMajority(Long.MAX_VALUE, follower -> follower.confirmedRound);
  }
}
