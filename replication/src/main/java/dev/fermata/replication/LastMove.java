package dev.fermata.replication;

import dev.fermata.replication.disk.LogEnds;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.schema.Candidacy;
import dev.fermata.replication.schema.Point;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps in the token store how far a group's log was committed when its last move ended. Members
 * that have left could otherwise return on old disks, and be unanimous among themselves.
 *
 * <p>Invariant: a move ends only once the store has it, and a unanimous vote elects no candidate
 * whose log ends before that. {@link DiskProof} keeps the same rule for proven votes. The model is
 * journal/experiments/model/moves.py.
 */
final class LastMove {
  private static final Logger LOG = LoggerFactory.getLogger(LastMove.class);

  private record Unrecorded(Leadership leadership, Candidacy end, Runnable then) {}

  private final Guard guard;
  private final Host host;
  private Candidacy recorded = Candidacy.getDefaultInstance();

  /** The voters' starts that were known before the store was last read. No start changes disks. */
  private Set<Long> readFor = Set.of();

  private @Nullable Unrecorded unrecorded;

  /** The end of the log with which this replica, as a leader, is to introduce its group. */
  private @Nullable Candidacy introduction;

  private boolean hasIntroduced;
  private boolean isUnknown;
  private long asksAt;
  private boolean hasNews;
  private String trouble = "";

  LastMove(Guard guard) {
    this.guard = guard;
    host = guard.host;
  }

  /** Calls back once the store has the committed log's end, unless this leadership ends first. */
  void record(Leadership leadership, Runnable then) {
    if (host.tokenStore() == null) {
      then.run();
      return;
    }
    unrecorded = new Unrecorded(leadership, committedEnd(), then);
  }

  /**
   * Call on a leader that has confirmed its lead since all nodes had the store. No move that the
   * store misses can then end after the log that is committed now.
   */
  void introduce() {
    introduction = hasIntroduced ? null : committedEnd();
  }

  private Candidacy committedEnd() {
    Point applied = guard.owner.applied();
    return Candidacy.newBuilder()
        .setLast(applied.getIndex())
        .setLastTerm(applied.getTerm())
        .build();
  }

  /** Returns whether the store has answered since the last tick. */
  boolean tick() {
    Leadership leading = guard.leadership();
    TokenStore store = host.tokenStore();
    if (store != null && leading != null) {
      continueToRecord(store, leading);
      continueToIntroduce(store);
      passAfterAnAcceptedLoss(leading);
    }
    boolean answered = hasNews;
    hasNews = false;
    return answered;
  }

  private void continueToRecord(TokenStore store, Leadership leading) {
    Unrecorded move = unrecorded;
    if (move == null || move.leadership != leading) {
      unrecorded = null;
    } else if (!LogEnds.isBehind(recorded, move.end.getLastTerm(), move.end.getLast())) {
      unrecorded = null;
      move.then.run();
    } else if (beginsToAsk()) {
      store.recordMove(guard.group, move.end, this::learn, failureOf("the end of a move"));
    }
  }

  private void continueToIntroduce(TokenStore store) {
    if (introduction != null && beginsToAsk()) {
      Runnable then =
          () -> {
            introduction = null;
            hasIntroduced = true;
            learn(recorded);
          };
      store.introduce(guard.group, introduction, then, failureOf("a new leader's notice"));
    }
  }

  /** A trusted disk may be from before the move. A later term spares it the next refusal. */
  private void passAfterAnAcceptedLoss(Leadership leading) {
    if (guard.elections.wasEverTrusted()
        && !allows(Set.of(guard.envelopes.start))
        && leading.term <= recorded.getLastTerm()
        && isAheadOfTheLog()) {
      leading.endTermsUpTo(recorded.getLastTerm());
    }
  }

  /** Whether the votes of these starts may elect this replica. Asks the store if it must. */
  boolean allows(Set<Long> starts) {
    TokenStore store = host.tokenStore();
    if (store == null) {
      return false;
    }
    if (readFor.containsAll(starts)) {
      return !isAheadOfTheLog();
    }
    if (beginsToAsk()) {
      Consumer<Optional<Candidacy>> then =
          end -> {
            learn(end.orElse(recorded));
            isUnknown = end.isEmpty();
            if (isUnknown) {
              pause();
            } else {
              readFor = starts;
            }
          };
      store.readLastMove(guard.group, then, failureOf("a unanimous vote"));
    }
    return false;
  }

  /** Whether the store, when it was last read, was too new to know of this group's moves. */
  boolean isUnknown() {
    return isUnknown;
  }

  boolean isAheadOfTheLog() {
    return LogEnds.isBehind(guard.log.end(), recorded.getLastTerm(), recorded.getLast());
  }

  /** Why the store did not answer when it was last asked; empty if it did. */
  String trouble() {
    return trouble;
  }

  private boolean beginsToAsk() {
    boolean due = host.now() >= asksAt;
    asksAt = due ? Long.MAX_VALUE : asksAt;
    return due;
  }

  private void learn(Candidacy end) {
    recorded = end;
    asksAt = 0;
    hasNews = true;
    trouble = "";
  }

  private Consumer<String> failureOf(String waiter) {
    return why -> {
      if (trouble.isEmpty()) {
        LOG.warn("Group {}: {} waits for the token store: {}", guard.group, waiter, why);
      }
      trouble = why;
      pause();
    };
  }

  private void pause() {
    asksAt = host.now() + host.timings.raft().leaderTimeoutMillis;
  }
}
