package dev.fermata.core.workflow;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.Vocabulary.None;

/** Workflows that cannot be deployed. */
final class Misdeclared {
  record Vague(Object value) {}

  @Workflow
  void notStatic(Flow flow, None none) {}

  @Workflow
  static void vague(Flow flow, Vague input) {}

  @Workflow
  static void transaction(Flow flow, None none) {}
}
