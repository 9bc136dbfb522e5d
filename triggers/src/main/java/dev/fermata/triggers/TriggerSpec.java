package dev.fermata.triggers;

import dev.fermata.core.tuple.Json;
import org.jspecify.annotations.Nullable;

/** What an operator has asked a trigger to do. */
sealed interface TriggerSpec permits Schedule, StandingConsumer, Expiry {
  /** The most workflows that one trigger has open, which bounds its state. */
  int MAX_RUNS = 256;

  /** Throws an {@link IllegalArgumentException} that says what is wrong. */
  static TriggerSpec parse(Json json) {
    var spec = JsonObject.of(json);
    return switch (spec.text("kind")) {
      case "schedule" -> Schedule.parse(spec);
      case "consumer" -> StandingConsumer.parse(spec);
      case "expiry" -> Expiry.parse(spec);
      default -> throw new IllegalArgumentException("'kind' must be schedule, consumer or expiry.");
    };
  }

  /** The tuples that it takes, if any. */
  default @Nullable TupleSource source() {
    return null;
  }

  /** Adds what is due to a round, and then finishes the round. */
  void plan(Round round);

  /** Deals with the runs that were recorded and never started, even while the trigger is paused. */
  default void settleMissingRuns(Round round) {}
}
