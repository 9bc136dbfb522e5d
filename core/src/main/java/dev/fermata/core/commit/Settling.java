package dev.fermata.core.commit;

import dev.fermata.core.route.Asking;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Settle;
import dev.fermata.core.schema.SpaceRequest;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells one shard of one home's decisions, a batch at a time. */
final class Settling {
  private static final int LARGEST_BATCH = 1_000;

  private final int shard;
  private final Router router;
  private final Consumer<AttemptId> settled;

  /** Oldest first, so the first is this pair's low-water mark. */
  private final SequencedSet<AttemptId> unsettled = new LinkedHashSet<>();

  private final Queue<Decision> untold = new ArrayDeque<>();
  private @Nullable Asking telling;

  Settling(int shard, Router router, Consumer<AttemptId> settled) {
    this.shard = shard;
    this.router = router;
    this.settled = settled;
  }

  /** Must be called in the attempts' order, and before the shard is asked to prepare. */
  void expect(AttemptId attempt) {
    unsettled.add(attempt);
  }

  void tell(Decision decision) {
    untold.add(decision);
    tellNext();
  }

  void stop() {
    if (telling != null) {
      telling.cancel();
    }
  }

  private void tellNext() {
    if (telling != null || untold.isEmpty()) {
      return;
    }
    var batch = Settle.newBuilder().setLowWater(unsettled.getFirst());
    while (!untold.isEmpty() && batch.getDecisionsCount() < LARGEST_BATCH) {
      batch.addDecisions(untold.remove());
    }
    var settle = batch.build();
    var request = SpaceRequest.newBuilder().setSettle(settle);
    telling = router.askSpace(shard, request, 0, _ -> onTold(settle));
  }

  private void onTold(Settle settle) {
    telling = null;
    for (var decision : settle.getDecisionsList()) {
      unsettled.remove(decision.getAttempt());
      settled.accept(decision.getAttempt());
    }
    tellNext();
  }
}
