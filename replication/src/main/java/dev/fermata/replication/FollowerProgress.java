package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import org.jspecify.annotations.Nullable;

/** What a leader knows of another member during one term. Round numbers are the leader's. */
final class FollowerProgress {
  /**
   * A large append that is in flight.
   *
   * @param last the index of its last entry, whose term is {@code lastTerm}
   * @param dueAt when it should have arrived, even over a slow link
   */
  record InFlightAppend(long round, long last, int lastTerm, long dueAt) {}

  final String name;

  /** Answers to earlier rounds belong to an earlier membership of the same node. */
  final long firstRound;

  final long since;

  long start;
  boolean proven;
  boolean repairing;

  /** The format of its build, or 0 until it has answered in this term. */
  int format;

  /** See {@link Filling#roomBytes}. It is unlimited until the follower says otherwise. */
  long roomBytes = Long.MAX_VALUE;

  @Nullable Admission admission;

  long answeredRound;
  long answeredAt;

  /** The latest round that the follower's current start answered with all its fences durable. */
  long storedRound;

  /** The same for the proxy of a follower that has stopped. */
  long proxyRound;

  /** The latest round after which the follower's disk has finished a write that was asked for. */
  long testedRound;

  /** When the follower last gave an answer that counts towards the leader's quorum check. */
  long countedAt;

  /** The latest round that the follower answered while proven. */
  long confirmedRound;

  /** The highest index that the follower has acknowledged; and below, the highest while proven. */
  long heldIndex;

  long provenIndex;

  /** The match index that MicroRaft has been told; and below, the round in which it was told. */
  long matchIndex;

  long matchRound;

  /**
   * The last index of the latest append sent; and below, MicroRaft's flow control number for it.
   */
  long sentIndex;

  long flow;

  /** Until this time, pipelined entries are assumed to be still in flight. */
  long pipelineDeadline;

  long appendSentAt;
  long pingedAt;
  long sentAtRealMillis;

  /** The large append that the follower has not answered yet, if any. */
  @Nullable InFlightAppend inFlightAppend;

  /** Whether entries are being read from disk for the follower. */
  boolean loading;

  /** Whether it is copying the state, or still working through a long log that follows its copy. */
  boolean catchesUpFromCopy;

  FollowerProgress(String name, long firstRound, long now) {
    this.name = name;
    this.firstRound = firstRound;
    this.since = now;
    this.countedAt = now;
  }

  /** Notes that the follower has accepted or rejected the append of this round. */
  void onVerdict(long round) {
    if (inFlightAppend != null && round >= inFlightAppend.round) {
      inFlightAppend = null;
    }
  }

  /** Whether the follower has answered within the timeout. */
  boolean isUp(Host host) {
    return host.now() - answeredAt < host.timings.raft().leaderTimeoutMillis;
  }

  /**
   * Whether it holds what it has acknowledged. It need not be proven for that, and its proof may
   * itself wait for a replica that lacks room.
   */
  boolean isSound(Host host) {
    return isUp(host) && !repairing;
  }

  long silentMillis(long now) {
    return now - Math.max(answeredAt, since);
  }
}
