package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** A program that makes one call. */
final class Asking {
  record None() {}

  private Asking() {}

  @Workflow
  static None ask(Flow flow, None none) {
    return flow.call(Operation.<None, None>of("desk", "ask", None.class), none);
  }
}
