package dev.fermata.verification.resuming;

import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Workflow;

/** A program with an array in a constant, hidden inside one of the API's records. */
final class Leaky {
  record None() {}

  private static final Is.Equal SHARED = new Is.Equal(new int[1]);

  @Workflow
  static int count(Flow flow, None none) {
    return ++((int[]) SHARED.value())[0];
  }
}
