package dev.fermata.verification.resuming;

import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Workflow;

/** Counts in a constant. A deploy refuses it, but an earlier release did not. */
final class SharedCounter {
  record Nothing() {}

  private static final Is.Equal SHARED = new Is.Equal(new int[1]);

  private SharedCounter() {}

  @Workflow
  static int count(Flow flow, Nothing nothing) {
    return ++((int[]) SHARED.value())[0];
  }
}
