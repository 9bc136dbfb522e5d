package dev.fermata.core.workflow;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.SharedTypes.None;

/** Workflows that cannot be deployed. */
final class Misdeclared {
  @Workflow
  void notStatic(Flow flow, None none) {}

  @Workflow
  static void transaction(Flow flow, None none) {}
}
