package dev.fermata.verification.membership;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Makes one keyed call. */
final class Asking {
  record Empty() {}

  private Asking() {}

  @Workflow
  public static void ask(Flow flow, Empty input) {
    flow.call(Operation.of("bank", "quote", Empty.class).keyed(), input);
  }
}
