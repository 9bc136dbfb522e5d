package dev.fermata.verification.membership;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Makes two once calls, one after the other. */
final class Paying {
  record Empty() {}

  private Paying() {}

  @Workflow
  public static void pay(Flow flow, Empty input) {
    flow.call(Operation.of("bank", "quote", Empty.class), input);
    flow.call(Operation.of("bank", "charge", Empty.class), input);
  }
}
