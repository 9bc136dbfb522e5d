package dev.fermata.testkit.inspect;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** It aborts with a reason that the cluster gives too. */
final class Quitter {
  record None() {}

  private Quitter() {}

  @Workflow
  static void quit(Flow flow, None unused) {
    throw flow.abort("cancelled");
  }
}
