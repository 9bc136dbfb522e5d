package dev.fermata.proving.checker;

import dev.fermata.proving.checker.Dealings.AnyOf;
import dev.fermata.proving.checker.Dealings.Count;
import dev.fermata.proving.checker.Dealings.Observation;
import dev.fermata.proving.history.Event.LostMajority;
import dev.fermata.proving.history.Event.Placement;
import dev.fermata.proving.history.History;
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

  void judge(Case committed, Dealings dealings) {
    for (var loss : losses) {
      if (loss.beganAt() + clockErrorMicros < committed.readyAt()
          && committed.outcome().seenAt() + clockErrorMicros < loss.endedAt()
          && needs(loss.shard(), committed.id(), dealings)) {
        committed.violates(
            Rule.MAJORITY, "acknowledged at %d, inside %s", committed.outcome().seenAt(), loss);
      }
    }
  }

  private boolean needs(int shard, String workflow, Dealings dealings) {
    return shard == LostMajority.CONTROL_GROUP
        || placements.contains(new Placement(true, workflow, shard))
        || dealings.deltas().stream().anyMatch(delta -> liesOn(shard, delta.key()))
        || dealings.observations().stream().anyMatch(observation -> needs(shard, observation));
  }

  /** However long ago a program looked, its commit must hear from the shard that it is still so. */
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
