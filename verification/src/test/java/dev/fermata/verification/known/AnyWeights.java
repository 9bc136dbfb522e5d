package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A version of {@link Weights}. */
final class AnyWeights {
  private AnyWeights() {}

  @Workflow
  static long count(Flow flow, Weights.Unit input) {
    return Weights.count(flow, Weights.Unit.class);
  }
}
