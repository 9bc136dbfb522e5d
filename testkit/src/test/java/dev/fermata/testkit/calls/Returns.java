package dev.fermata.testkit.calls;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Another team's program, which has a service of the same name as {@link Shipping}'s. */
public final class Returns {
  public record Label() {}

  private Returns() {}

  @Workflow
  public static Label sendBack(Flow flow, Label label) {
    return flow.call(Operation.of("shipper", "label", Label.class), label);
  }
}
