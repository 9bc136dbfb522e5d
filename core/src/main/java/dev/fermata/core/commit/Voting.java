package dev.fermata.core.commit;

import dev.fermata.core.route.Asking;
import dev.fermata.core.route.Groups;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.Attempt;
import dev.fermata.core.schema.Conflict;
import dev.fermata.core.schema.Decide;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Takes one attempt from its prepares to the decision that the home should log. */
final class Voting {
  /** Longer than an election, which is not worth giving up holds for. */
  private static final long PATIENCE_MILLIS = 1_500;

  private final Attempt attempt;
  private final Router router;
  private final Consumer<Consumer<Position>> positions;
  private final Consumer<Decide> conclude;
  private final Map<Integer, Asking> asked = new LinkedHashMap<>();
  private final List<Part> unasked;
  private boolean mayHold;
  private long holdingSince;
  private boolean over;

  /** An attempt that is inherited from an earlier leader may hold already. */
  Voting(
      Attempt attempt,
      boolean inherited,
      Router router,
      Consumer<Consumer<Position>> positions,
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
      asked.put(
          shard,
          router.askSpace(shard, request, 0, response -> onVerdict(shard, response.getVerdict())));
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
    if (now - holdingSince >= PATIENCE_MILLIS) {
      asked.keySet().stream()
          .filter(this::isLeaderless)
          .findFirst()
          .ifPresent(shard -> abort(shard, Verdict.UNREACHABLE));
    }
  }

  void stop() {
    over = true;
    asked.values().forEach(Asking::cancel);
    asked.clear();
  }

  private void onVerdict(int shard, Verdict verdict) {
    asked.remove(shard);
    if (verdict != Verdict.GRANTED) {
      abort(shard, verdict);
      return;
    }
    mayHold = true;
    if (asked.isEmpty() && !unasked.isEmpty()) {
      prepare();
    } else if (asked.isEmpty()) {
      // Only now: a reader that misses one of the holds must get a lower position than this.
      positions.accept(this::commit);
    }
  }

  private void commit(Position position) {
    if (!over) {
      stop();
      conclude.accept(Decide.newBuilder().setDecision(decision().setPosition(position)).build());
    }
  }

  private void abort(int shard, Verdict verdict) {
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
