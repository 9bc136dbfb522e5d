package dev.fermata.node.sandbox;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** The smallest program. */
final class Idle {
  record None() {}

  private Idle() {}

  @Workflow
  static void idle(Flow flow, None none) {}
}
