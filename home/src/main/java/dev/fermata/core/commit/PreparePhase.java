package dev.fermata.core.commit;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.port.Sequencer;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Attempt;
import dev.fermata.core.schema.Conflict;
import dev.fermata.core.schema.Decide;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.tuple.SerialOrder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of two-phase commit for one attempt: sends the prepares, collects the votes,
 * fetches a position, and yields the decision that the home should log.
 *
 * <p>Invariant: the decision is to commit only if every shard has granted its hold. In a chain, it
 * comes after the predecessor's, has a later position, and depends on that one's commit.
 */
final class PreparePhase {

  private final OpenCommit open;
  private final Attempt attempt;
  private final Router router;
  private final Sequencer positions;

  private final Consumer<Decide> onDecision;

  /** The prepare of each part, once it has been sent. */
  private final @Nullable PendingRequest[] requests;

  private int unasked;
  private int votesDue;

  /** The position that was fetched in parallel with the prepares, once it has arrived. */
  private @Nullable Position early;

  /** How many such positions are still on their way. */
  private int positionsDue;

  /** Whether it has asked for a position that needs no test. */
  private boolean fetchesLate;

  /**
   * The highest timestamp cache entry in the votes, which the position must exceed. It is null if
   * some shard gave none.
   */
  private @Nullable Position latestAccess = Position.getDefaultInstance();

  private boolean mayHold;
  private long holdingSince;
  private boolean over;

  /**
   * @param inherited whether an earlier leader began the attempt, so that it may already have holds
   */
  PreparePhase(
      OpenCommit open,
      boolean inherited,
      Router router,
      Sequencer positions,
      Consumer<Decide> onDecision) {
    this.open = open;
    this.attempt = open.attempt;
    this.mayHold = inherited;
    this.router = router;
    this.positions = positions;

    this.onDecision = onDecision;
    this.unasked = attempt.getPartsCount();
    this.requests = new PendingRequest[unasked];
  }

  /**
   * Sends the prepares. Shards without a leader are asked first and alone, since holds on the other
   * shards would block readers meanwhile.
   */
  void prepare() {
    askAll(/* onlyLeaderless= */ true);
    if (votesDue == 0) {
      askAll(/* onlyLeaderless= */ false);
    }
    open.charge();
    // Skip the early fetch while the control group has no leader, since requests for positions
    // cannot be cancelled and would pile up.
    if (unasked == 0 && !router.isLeaderless(Groups.CONTROL)) {
      positionsDue++;
      positions.nextBatched(this::onEarly);
    }
  }

  private void askAll(boolean onlyLeaderless) {
    for (int i = 0; i < requests.length; i++) {
      if (requests[i] == null && (!onlyLeaderless || isLeaderless(i))) {
        ask(i);
      }
    }
  }

  private void ask(int index) {
    var part = attempt.getParts(index);
    var prepare =
        Prepare.newBuilder()
            .setAttempt(attempt.getId())
            .setContender(attempt.getContender())
            .setPart(part);
    if (open.predecessor != null && open.predecessor.hasPartOn(part.getShard())) {
      prepare.setAfter(attempt.getAfter());
    }
    var request = SpaceRequest.newBuilder().setPrepare(prepare);
    requests[index] = router.askSpace(part.getShard(), request, 0, vote -> onVote(index, vote));
    open.participants[index].awaited = true;
    unasked--;
    votesDue++;
  }

  /**
   * Aborts the attempt if it may have had holds for too long, and one of its shards has no leader
   * or its predecessor is still undecided.
   */
  void tick(long now) {
    if (over || !mayHold) {
      return;
    }
    if (holdingSince == 0) {
      holdingSince = now;
    }
    if (now - holdingSince >= router.timings().commit().prepareTimeoutMillis) {
      for (int i = 0; i < requests.length && !over; i++) {
        if (open.participants[i].awaited && isLeaderless(i)) {
          abort(i, Verdict.UNREACHABLE);
        }
      }
      if (awaitsPredecessor()) {
        abandon();
      }
    }
  }

  /** Aborts an attempt whose chain has broken, unless its decision is proposed already. */
  void abandon() {
    if (!over) {
      abort(0, Verdict.UNREACHABLE);
    }
  }

  void stop() {
    over = true;
    for (int i = 0; i < requests.length && votesDue > 0; i++) {
      var request = requests[i];
      if (request != null && open.participants[i].awaited) {
        request.cancel();
        votesDue--;
      }
    }
  }

  private void onVote(int index, SpaceResponse vote) {
    var participant = open.participants[index];
    invariant(
        participant.awaited && !over,
        "attempt %s got a vote that it did not wait for",
        attempt.getId());
    participant.awaited = false;
    votesDue--;
    if (vote.getVerdict() != Verdict.GRANTED) {
      abort(index, vote.getVerdict());
      return;
    }
    mayHold = true;
    open.charge();
    latestAccess =
        latestAccess != null && vote.hasLatestAccess()
            ? SerialOrder.later(latestAccess, vote.getLatestAccess())
            : null;
    if (votesDue == 0 && unasked > 0) {
      prepare();
    } else {
      takePositionIfReady();
    }
  }

  private void onEarly(Position position) {
    positionsDue--;
    early = early == null ? position : SerialOrder.later(early, position);
    takePositionIfReady();
  }

  /**
   * Chooses the position once all holds are granted. It must exceed that of every read served
   * before those grants, and that of the predecessor. So the early position is kept if it is above
   * all of those, and otherwise another is fetched.
   */
  private void takePositionIfReady() {
    if (over || fetchesLate || votesDue + unasked + positionsDue > 0 || awaitsPredecessor()) {
      return;
    }
    if (early != null && isLateEnough(early)) {
      commit(early);
    } else {
      fetchesLate = true;
      positions.next(this::commit);
      open.forEachFollower(PreparePhase::fetchEarlyAgain);
    }
  }

  /** Otherwise each attempt of a chain would wait for a round trip of its own. */
  private void fetchEarlyAgain() {
    if (!over && positionsDue == 0) {
      positionsDue++;
      positions.next(this::onEarly);
    }
  }

  private boolean awaitsPredecessor() {
    return open.predecessor != null && open.predecessor.position == null;
  }

  private boolean isLateEnough(Position position) {
    var before = open.predecessor == null ? null : open.predecessor.position;
    return latestAccess != null
        && SerialOrder.isBefore(latestAccess, position)
        && (before == null || SerialOrder.isBefore(before, position));
  }

  private void commit(Position position) {
    if (over) {
      return;
    }
    invariant(
        votesDue == 0 && unasked == 0,
        "attempt %s commits without all of its holds",
        attempt.getId());
    var predecessor = open.predecessor;
    if (predecessor != null && predecessor.isAborted()) {
      abandon();
      return;
    }
    stop();
    open.position = position;
    var decide = Decide.newBuilder().setDecision(decision().setPosition(position));
    // One that is known to have committed needs no condition, and the log may have forgotten it.
    if (predecessor != null && predecessor.decision == null) {
      decide.setIfCommitted(attempt.getAfter()).setConflict(conflict(0, Verdict.UNREACHABLE));
    }
    var follower = open.follower == null ? null : open.follower.prepare;
    onDecision.accept(decide.build());
    if (follower != null) {
      follower.takePositionIfReady();
    }
  }

  private Conflict.Builder conflict(int index, Verdict verdict) {
    return Conflict.newBuilder().setShard(attempt.getParts(index).getShard()).setVerdict(verdict);
  }

  private void abort(int index, Verdict verdict) {
    invariant(!over, "attempt %s aborts after its conclusion", attempt.getId());
    stop();
    var conflict = conflict(index, verdict);
    onDecision.accept(Decide.newBuilder().setDecision(decision()).setConflict(conflict).build());
  }

  private Decision.Builder decision() {
    return Decision.newBuilder().setAttempt(attempt.getId());
  }

  private boolean isLeaderless(int index) {
    return router.isLeaderless(Groups.ofShard(attempt.getParts(index).getShard()));
  }
}
