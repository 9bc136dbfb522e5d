package dev.fermata.core.workflow;

import static dev.fermata.core.workflow.SharedTypes.ECHO;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.SharedTypes.Item;

/** Asks a patch in a branch that begins after its first event. */
final class PatchedFork {
  private PatchedFork() {}

  @Workflow
  static boolean forks(Flow flow, Item question) {
    flow.call(ECHO, question);
    return flow.fork(branch -> branch.patched("fix")).join();
  }
}
