package dev.fermata.verification.checker;

import dev.fermata.verification.checker.WorkflowEffects.AnyOf;
import dev.fermata.verification.checker.WorkflowEffects.Count;
import dev.fermata.verification.checker.WorkflowEffects.Observation;
import dev.fermata.verification.history.Event.LostMajority;
import dev.fermata.verification.history.Event.Placement;
import dev.fermata.verification.history.Event.PlacementDuring;
import dev.fermata.verification.history.History;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the commits that were made, from start to ack, while a shard of theirs had no majority. */
final class Majorities {
  private final List<LostMajority> losses;
  private final Set<Placement> placements;
  private final Set<PlacementDuring> passingPlacements;
  private final long clockErrorMicros;

  Majorities(History history, long clockErrorMicros) {
    this.losses = history.all(LostMajority.class);
    this.placements = new HashSet<>(history.all(Placement.class));
    this.passingPlacements = new HashSet<>(history.all(PlacementDuring.class));
    this.clockErrorMicros = clockErrorMicros;
  }

  void judge(WorkflowEvidence committed, WorkflowEffects workflowEffects) {
    for (var loss : losses) {
      if (loss.beganAt() + clockErrorMicros < committed.readyAt()
          && committed.outcome().seenAt() + clockErrorMicros < loss.endedAt()
          && needs(loss, committed.id(), workflowEffects)) {
        committed.violates(
            Rule.MAJORITY, "acknowledged at %d, inside %s", committed.outcome().seenAt(), loss);
      }
    }
  }

  private boolean needs(LostMajority loss, String workflow, WorkflowEffects workflowEffects) {
    return loss.shard() == LostMajority.CONTROL_GROUP
        || liesOn(loss, true, workflow)
        || workflowEffects.deltas().stream().anyMatch(delta -> liesOn(loss, false, delta.key()))
        || workflowEffects.observations().stream()
            .anyMatch(observation -> needs(loss, observation));
  }

  /**
   * Whether the commit needs this shard. Every observation is validated at the commit, however long
   * ago it was made.
   */
  private boolean needs(LostMajority loss, Observation observation) {
    return switch (observation) {
      case Count(var query, _, _) -> query.key() == null || liesOn(loss, false, query.key());
      case AnyOf(var alternatives) -> alternatives.stream().allMatch(it -> needs(loss, it));
    };
  }

  private boolean liesOn(LostMajority loss, boolean home, String name) {
    return placements.contains(new Placement(home, name, loss.shard()))
        || passingPlacements.contains(new PlacementDuring(home, name, loss));
  }
}
