package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import org.jspecify.annotations.Nullable;

/** What a leader knows of another node in one term. Rounds are the leader's own. */
final class FollowerProgress {
  /**
   * A large append on its way.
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
  @Nullable Admission admission;

  long answeredRound;
  long answeredAt;

  /** The latest round that this start has answered with all of its fences durable. */
  long storedRound;

  /** When it last gave an answer that keeps the leader in office. */
  long countedAt;

  /** The latest round that it answered while proven. */
  long confirmedRound;

  /** How much of the log it says that it holds, and how much it said so of while proven. */
  long heldIndex;

  long provenIndex;

  /** How much of that MicroRaft has been told, and in which round. */
  long matchIndex;

  long matchRound;

  /**
   * The last entry of the latest append that it was sent, and that append's number in MicroRaft.
   */
  long sentIndex;

  long flow;

  /** Until when entries that were sent ahead of MicroRaft are taken to be on their way. */
  long aheadUntil;

  long fedAt;
  long pingedAt;
  long sentAtRealMillis;

  /** The large append that it has not answered yet, if any. */
  @Nullable InFlightAppend inFlightAppend;

  /** Entries are being read from disk for it. */
  boolean loading;

  FollowerProgress(String name, long firstRound, long now) {
    this.name = name;
    this.firstRound = firstRound;
    this.since = now;
    this.countedAt = now;
  }

  /** It has accepted or rejected the append of this round. */
  void onVerdict(long round) {
    if (inFlightAppend != null && round >= inFlightAppend.round) {
      inFlightAppend = null;
    }
  }

  /** It has answered within a timeout. */
  boolean isUp(long now) {
    return now - answeredAt < Host.TIMEOUT_MILLIS;
  }

  long silentMillis(long now) {
    return now - Math.max(answeredAt, since);
  }
}
