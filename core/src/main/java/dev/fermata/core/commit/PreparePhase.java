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

/** Takes one attempt from its prepares to the decision that the home should log. */
final class PreparePhase {

  private final Attempt attempt;
  private final Router router;
  private final Sequencer positions;
  private final Consumer<Decide> conclude;
  private final Map<Integer, PendingRequest> asked = new LinkedHashMap<>();
  private final List<Part> unasked;

  /** The position that was fetched while it prepared, once that has come. */
  private @Nullable Position early;

  private boolean fetchesEarly;

  /** What that must be above; null if some shard could not say. */
  private @Nullable Position footprint = Position.getDefaultInstance();

  private boolean mayHold;
  private long holdingSince;
  private boolean over;

  /** An attempt that is inherited from an earlier leader may hold already. */
  PreparePhase(
      Attempt attempt,
      boolean inherited,
      Router router,
      Sequencer positions,
      Consumer<Decide> conclude) {
    this.attempt = attempt;
    this.mayHold = inherited;
    this.router = router;
    this.positions = positions;
    this.conclude = conclude;
    this.unasked = new ArrayList<>(attempt.getPartsList());
  }

  /** Shards without a leader are asked first and alone: holds elsewhere would stall readers. */
  void prepare() {
    var doubtful = unasked.stream().filter(part -> isLeaderless(part.getShard())).toList();
    var parts = doubtful.isEmpty() ? List.copyOf(unasked) : doubtful;
    unasked.removeIf(part -> doubtful.isEmpty() || isLeaderless(part.getShard()));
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
    // Requests for positions cannot be called off, so none must pile up in vain.
    if (unasked.isEmpty() && !router.isLeaderless(Groups.CONTROL)) {
      fetchesEarly = true;
      positions.nextBatched(this::onEarly);
    }
  }

  /** Lets go of its holds if it has kept them for long while another shard had no leader. */
  void tick(long now) {
    if (over || !mayHold) {
      return;
    }
    if (holdingSince == 0) {
      holdingSince = now;
    }
    if (now - holdingSince >= router.timings().prepareTimeoutMillis()) {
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
    footprint =
        footprint != null && vote.hasLatestAccess()
            ? SerialOrder.later(footprint, vote.getLatestAccess())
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

  /** All holds are granted. Whoever has missed one of them must come before this commit. */
  private void takePosition() {
    if (early != null && footprint != null && SerialOrder.isBefore(footprint, early)) {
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
      conclude.accept(Decide.newBuilder().setDecision(decision().setPosition(position)).build());
    }
  }

  private void abort(int shard, Verdict verdict) {
    invariant(!over, "attempt %s aborts after its conclusion", attempt.getId());
    stop();
    var conflict = Conflict.newBuilder().setShard(shard).setVerdict(verdict);
    conclude.accept(Decide.newBuilder().setDecision(decision()).setConflict(conflict).build());
  }

  private Decision.Builder decision() {
    return Decision.newBuilder().setAttempt(attempt.getId());
  }

  private boolean isLeaderless(int shard) {
    return router.isLeaderless(Groups.ofShard(shard));
  }
}
