package dev.fermata.verification.checker;

import dev.fermata.verification.checker.WorkflowEffects.AnyOf;
import dev.fermata.verification.checker.WorkflowEffects.Count;
import dev.fermata.verification.checker.WorkflowEffects.Observation;
import dev.fermata.verification.history.Event.LostMajority;
import dev.fermata.verification.history.Event.Placement;
import dev.fermata.verification.history.History;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the commits that were made, from start to ack, while a shard of theirs had no majority. */
final class Majorities {
  private final List<LostMajority> losses;
  private final Set<Placement> placements;
  private final long clockErrorMicros;

  Majorities(History history, long clockErrorMicros) {
    this.losses = history.all(LostMajority.class);
    this.placements = new HashSet<>(history.all(Placement.class));
    this.clockErrorMicros = clockErrorMicros;
  }

  void judge(WorkflowEvidence committed, WorkflowEffects workflowEffects) {
    for (var loss : losses) {
      if (loss.beganAt() + clockErrorMicros < committed.readyAt()
          && committed.outcome().seenAt() + clockErrorMicros < loss.endedAt()
          && needs(loss.shard(), committed.id(), workflowEffects)) {
        committed.violates(
            Rule.MAJORITY, "acknowledged at %d, inside %s", committed.outcome().seenAt(), loss);
      }
    }
  }

  private boolean needs(int shard, String workflow, WorkflowEffects workflowEffects) {
    return shard == LostMajority.CONTROL_GROUP
        || placements.contains(new Placement(true, workflow, shard))
        || workflowEffects.deltas().stream().anyMatch(delta -> liesOn(shard, delta.key()))
        || workflowEffects.observations().stream()
            .anyMatch(observation -> needs(shard, observation));
  }

  /**
   * Whether the commit needs this shard. Every observation is validated at the commit, however long
   * ago it was made.
   */
  private boolean needs(int shard, Observation observation) {
    return switch (observation) {
      case Count(var query, _, _) -> query.key() == null || liesOn(shard, query.key());
      case AnyOf(var alternatives) -> alternatives.stream().allMatch(it -> needs(shard, it));
    };
  }

  private boolean liesOn(int shard, String key) {
    return placements.contains(new Placement(false, key, shard));
  }
}
