package dev.fermata.verification.membership;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Makes one keyed call. */
final class Quoting {
  record Empty() {}

  private Quoting() {}

  @Workflow
  public static void quote(Flow flow, Empty input) {
    flow.call(Operation.of("bank", "quote", Empty.class).keyed(), input);
  }
}
