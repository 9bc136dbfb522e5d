package dev.fermata.cli.contract;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Makes one keyed call to a service whose workers pull. */
final class Printing {
  record Text(String text) {}

  private Printing() {}

  @Workflow
  public static Text print(Flow flow, Text input) {
    return flow.call(Operation.of("printer", "print", Text.class).keyed(), input);
  }
}
