package dev.fermata.replication;

import dev.fermata.replication.disk.LogEnds;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.schema.Candidacy;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.store.DurableLog;
import dev.fermata.replication.store.StateStore;
import org.jspecify.annotations.Nullable;

/**
 * The one place that proves a replica's disk, and says for which candidates that proof counts.
 *
 * <p>A mark or a token shows only that a disk is the one that once stopped. Its node may since have
 * gone on from a copy, and left the group. So each start asks the token store for the group's
 * {@linkplain LastMove last move}. The replica's own log may end before that move, as after any
 * absence. It is the candidate's log that must reach it, which every rightful candidate's does.
 *
 * <p>Invariant: until a replica has caught up with a leader, its proof helps to elect no candidate
 * whose log ends before the last move, as read since the replica's start. The same holds for a
 * proxy, whose move is read with each of its answers. While the store has not answered, a token
 * proves nothing, and a mark counts only beside a witness that does not wait for that answer.
 */
final class DiskProof {
  /** What can prove a disk that did not start with its machine's mark. */
  enum Evidence {
    /** The group begins with this disk, so it has not moved. */
    FOUNDING,
    /** The token store has confirmed the disk's stop token. */
    TOKEN,
    /** The replica has won an election, whose voters or whose candidate asked for the last move. */
    ELECTION,
    /** A leader has admitted the replica, and so has given it all that is committed. */
    ADMISSION,
    /** An operator trusts the disk, and accepts the loss of whatever it lacks. */
    OPERATOR
  }

  private final Host host;
  private final int group;
  private final DurableLog log;

  /** Null until the store has answered. */
  private @Nullable Candidacy lastMove;

  /** Whether something newer than the last move speaks for this disk. */
  private boolean isCurrent;

  private long asksAt;
  private boolean hasNews;
  private String trouble = "it has not answered";

  DiskProof(Host host, int group, DurableLog log, boolean bootstraps) {
    this.host = host;
    this.group = group;
    this.log = log;
    // A split creates its new replicas blank and marked, and opens them later.
    isCurrent = log.isProven() && log.last() == StateStore.GENESIS;
    if (bootstraps || !host.enforces(Rule.DISTRUST_DISKS)) {
      prove(Evidence.FOUNDING);
    }
  }

  /** A token must wait while this disk {@link #awaitsTheLastMove}. */
  void prove(Evidence evidence) {
    isCurrent |=
        switch (evidence) {
          case FOUNDING, ELECTION, ADMISSION, OPERATOR -> true;
          case TOKEN -> {
            endTermsBeforeTheLastMove();
            yield false;
          }
        };
    if (!log.isProven()) {
      log.prove();
    }
  }

  /** A machine that has hung since it led an earlier term would otherwise commit with this disk. */
  private void endTermsBeforeTheLastMove() {
    if (asks() && lastMove != null && lastMove.getLastTerm() > log.term()) {
      log.setTerm(lastMove.getLastTerm(), host.self);
    }
  }

  /** The log has held all that a leader had committed. */
  void onCaughtUp() {
    isCurrent |= log.isProven();
  }

  /** Whether this replica's vote for a candidate with this log is that of a proven replica. */
  boolean countsFor(Candidacy candidate) {
    return log.isProven() && !predatesTheLastMove(candidate);
  }

  /** Whether this replica may count a proxy, beside which the store had this move. */
  boolean mayUseAProxy(Candidacy move) {
    return reaches(log.end(), move) || !host.enforces(Rule.PROXY_ASKS_FOR_THE_LAST_MOVE);
  }

  boolean awaitsTheLastMove() {
    return asks() && lastMove == null;
  }

  boolean isFromBeforeTheLastMove() {
    return predatesTheLastMove(log.end());
  }

  private boolean predatesTheLastMove(Candidacy end) {
    return asks() && lastMove != null && !reaches(end, lastMove);
  }

  /** Why the store has not told of the last move. */
  String trouble() {
    return trouble;
  }

  /** Asks the store if it must, and returns whether that has answered since the last tick. */
  boolean tick() {
    TokenStore store = host.tokenStore();
    if (store != null && awaitsTheLastMove() && hasEvidence() && host.now() >= asksAt) {
      asksAt = Long.MAX_VALUE;
      store.readRecordedMove(group, this::learn, this::onFailed);
    }
    boolean answered = hasNews;
    hasNews = false;
    return answered;
  }

  private boolean hasEvidence() {
    return log.standing() == Standing.PROVEN || log.ownToken() != null;
  }

  private boolean asks() {
    return !isCurrent
        && host.tokenStore() != null
        && host.enforces(Rule.PROOF_ASKS_FOR_THE_LAST_MOVE);
  }

  private void learn(Candidacy move) {
    lastMove = move;
    hasNews = true;
  }

  private void onFailed(String why) {
    trouble = why;
    asksAt = host.now() + host.timings.raft().leaderTimeoutMillis;
  }

  private static boolean reaches(Candidacy end, Candidacy move) {
    return !LogEnds.isBehind(end, move.getLastTerm(), move.getLast());
  }
}
