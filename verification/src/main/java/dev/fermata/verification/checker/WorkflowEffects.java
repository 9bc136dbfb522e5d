package dev.fermata.verification.checker;

import dev.fermata.verification.history.Event.Query;
import java.util.List;

/**
 * What a workflow observed of the space and, if it committed, what it changed. A take needs no
 * observation of its own, since no count may fall below zero.
 */
public record WorkflowEffects(List<Observation> observations, List<Delta> deltas) {
  public static final WorkflowEffects NONE = new WorkflowEffects(List.of(), List.of());

  public static WorkflowEffects observing(Observation observation) {
    return new WorkflowEffects(List.of(observation), List.of());
  }

  public static WorkflowEffects changing(List<Delta> deltas) {
    return new WorkflowEffects(List.of(), deltas);
  }

  /** Something that was true of committed state just before the workflow's position. */
  public sealed interface Observation {}

  /** Between {@code min} and {@code max} tuples matched. */
  public record Count(Query query, long min, long max) implements Observation {
    public static Count fewerThan(long count, Query query) {
      return new Count(query, 0, count - 1);
    }
  }

  /** At least one of these was true, as when an abort doesn't say which item was sold out. */
  public record AnyOf(List<? extends Observation> alternatives) implements Observation {}

  /** Copies of a tuple that were put or, if the count is negative, taken. */
  public record Delta(String channel, String key, String tuple, long count) {}
}
