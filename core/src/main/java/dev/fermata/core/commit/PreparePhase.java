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
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of two-phase commit for one attempt: sends the prepares, collects the votes,
 * fetches a position, and yields the decision that the home should log.
 *
 * <p>Invariant: the decision is to commit only if every shard has granted its hold.
 */
final class PreparePhase {

  private final Attempt attempt;
  private final Router router;
  private final Sequencer positions;
  private final Consumer<List<Integer>> onAwaiting;
  private final Consumer<Decide> onDecision;
  private final Map<Integer, PendingRequest> asked = new LinkedHashMap<>();
  private final List<Part> unasked;

  /** The position that was fetched in parallel with the prepares, once it has arrived. */
  private @Nullable Position early;

  private boolean fetchesEarly;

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
   * @param onAwaiting is told the shards whose votes are due, whenever those change
   */
  PreparePhase(
      Attempt attempt,
      boolean inherited,
      Router router,
      Sequencer positions,
      Consumer<List<Integer>> onAwaiting,
      Consumer<Decide> onDecision) {
    this.attempt = attempt;
    this.mayHold = inherited;
    this.router = router;
    this.positions = positions;
    this.onAwaiting = onAwaiting;
    this.onDecision = onDecision;
    this.unasked = new ArrayList<>(attempt.getPartsList());
  }

  /**
   * Sends the prepares. Shards without a leader are asked first and alone, since holds on the other
   * shards would block readers meanwhile.
   */
  void prepare() {
    var leaderless = unasked.stream().filter(part -> isLeaderless(part.getShard())).toList();
    var parts = leaderless.isEmpty() ? List.copyOf(unasked) : leaderless;
    unasked.removeIf(part -> leaderless.isEmpty() || isLeaderless(part.getShard()));
    for (var part : parts) {
      var prepare =
          Prepare.newBuilder()
              .setAttempt(attempt.getId())
              .setContender(attempt.getContender())
              .setPart(part);
      var request = SpaceRequest.newBuilder().setPrepare(prepare);
      int shard = part.getShard();
      asked.put(shard, router.askSpace(shard, request, 0, response -> onVote(shard, response)));
    }
    onAwaiting.accept(List.copyOf(asked.keySet()));
    // Skip the early fetch while the control group has no leader, since requests for positions
    // cannot be cancelled and would pile up.
    if (unasked.isEmpty() && !router.isLeaderless(Groups.CONTROL)) {
      fetchesEarly = true;
      positions.nextBatched(this::onEarly);
    }
  }

  /**
   * Aborts the attempt if it may have had holds for too long and one of its shards has no leader.
   */
  void tick(long now) {
    if (over || !mayHold) {
      return;
    }
    if (holdingSince == 0) {
      holdingSince = now;
    }
    if (now - holdingSince >= router.timings().commit().prepareTimeoutMillis) {
      asked.keySet().stream()
          .filter(this::isLeaderless)
          .findFirst()
          .ifPresent(shard -> abort(shard, Verdict.UNREACHABLE));
    }
  }

  void stop() {
    over = true;
    asked.values().forEach(PendingRequest::cancel);
    asked.clear();
  }

  private void onVote(int shard, SpaceResponse vote) {
    var request = asked.remove(shard);
    invariant(request != null, "attempt %s got a vote that it did not wait for", attempt.getId());
    if (vote.getVerdict() != Verdict.GRANTED) {
      abort(shard, vote.getVerdict());
      return;
    }
    mayHold = true;
    onAwaiting.accept(List.copyOf(asked.keySet()));
    latestAccess =
        latestAccess != null && vote.hasLatestAccess()
            ? SerialOrder.later(latestAccess, vote.getLatestAccess())
            : null;
    if (asked.isEmpty() && !unasked.isEmpty()) {
      prepare();
    } else if (asked.isEmpty() && (early != null || !fetchesEarly)) {
      takePosition();
    }
  }

  private void onEarly(Position position) {
    early = position;
    if (asked.isEmpty() && !over) {
      takePosition();
    }
  }

  /**
   * Chooses the position once all holds are granted. It must exceed that of every read served
   * before those grants. So the early position is kept if it is above all shards' timestamp caches,
   * and otherwise another is fetched.
   */
  private void takePosition() {
    if (early != null && latestAccess != null && SerialOrder.isBefore(latestAccess, early)) {
      commit(early);
    } else {
      positions.next(this::commit);
    }
  }

  private void commit(Position position) {
    if (!over) {
      invariant(
          asked.isEmpty() && unasked.isEmpty(),
          "attempt %s commits without all of its holds",
          attempt.getId());
      stop();
      onDecision.accept(Decide.newBuilder().setDecision(decision().setPosition(position)).build());
    }
  }

  private void abort(int shard, Verdict verdict) {
    invariant(!over, "attempt %s aborts after its conclusion", attempt.getId());
    stop();
    var conflict = Conflict.newBuilder().setShard(shard).setVerdict(verdict);
    onDecision.accept(Decide.newBuilder().setDecision(decision()).setConflict(conflict).build());
  }

  private Decision.Builder decision() {
    return Decision.newBuilder().setAttempt(attempt.getId());
  }

  private boolean isLeaderless(int shard) {
    return router.isLeaderless(Groups.ofShard(shard));
  }
}
