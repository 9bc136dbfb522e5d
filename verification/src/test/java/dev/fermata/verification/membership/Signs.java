package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A program that waits to read one tuple. */
public final class Signs {
  public record Sign() {}

  public record Input(String padding) {}

  private Signs() {}

  @Workflow
  public static Sign await(Flow flow, Input input) {
    return flow.read(Channels.named("signs", Sign.class).at("k"));
  }
}
