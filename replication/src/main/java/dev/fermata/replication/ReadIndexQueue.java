package dev.fermata.replication;

import dev.fermata.core.port.timing.RaftTimings;
import java.util.ArrayDeque;

/**
 * Confirms leadership for linearizable reads, as in Raft's ReadIndex (Ongaro's dissertation).
 *
 * <p>Invariant: a caller is released only after a majority of proven voters has answered some
 * message that was sent after the call. The calls of one turn share a ping, and so do all calls
 * that arrive while two pings are in flight. The ping rate therefore follows the round trip, and
 * not the load.
 */
final class ReadIndexQueue {
  /** Waits for answers to anything later than {@code round}. */
  private record Waiter(long round, Runnable confirmed) {}

  /** One task runs at most so many waiters, since each may read the store. */
  static final int SLICE = 32;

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
    waiters.add(new Waiter(guard.envelopes.round(), confirmed));
  }

  /**
   * Runs a slice of the waiters that are confirmed. Waiters that they add are left for the next
   * call.
   *
   * @return whether the slice was full, so that confirmed waiters may be left
   */
  boolean release() {
    if (waiters.isEmpty()) {
      return false;
    }
    long confirmed = confirmedRound();
    int most = Math.min(waiters.size(), SLICE);
    int released = 0;
    for (; released < most && waiters.element().round < confirmed; released++) {
      waiters.remove().confirmed.run();
    }
    return released == SLICE;
  }

  /** Whether some waiter needs another ping, and fewer than two are in flight. */
  boolean isPingDue(boolean entryFollows) {
    return !waiters.isEmpty()
        && !(entryFollows && usesEntries())
        && waiters.getLast().round > pingedAfterRound
        && confirmedRound() > earlierPingAfterRound;
  }

  /** An entry's answers confirm leadership as a ping's do, but come only after a sync. */
  private boolean usesEntries() {
    return guard.host.isSyncWorthAwaiting();
  }

  /** Notes that an entry is about to be sent. */
  void onEntry() {
    if (waiters.isEmpty() || usesEntries()) {
      pingedAfterRound = guard.envelopes.round();
      pingedAt = guard.host.now();
    }
  }

  /**
   * Pings the voters if a ping is due, or if the last ping or entry has been unanswered for more
   * than a tick.
   */
  void ask(boolean entryFollows) {
    long now = guard.host.now();
    if (waiters.isEmpty()
        || (now - pingedAt <= RaftTimings.TICK_MILLIS && !isPingDue(entryFollows))) {
      return;
    }
    earlierPingAfterRound = pingedAfterRound;
    pingedAfterRound = guard.envelopes.round();
    pingedAt = now;
    for (String voter : guard.engine.voters()) {
      // A voter that is down is pinged on the tick.
      if (!voter.equals(guard.host.self) && leadership.follower(voter).isUp(guard.host)) {
        leadership.ping(leadership.follower(voter));
      }
    }
  }

  private long confirmedRound() {
    return guard.quorums.reachedByQuorum(
        leadership.byVoter(Long.MAX_VALUE, follower -> follower.confirmedRound));
  }
}
