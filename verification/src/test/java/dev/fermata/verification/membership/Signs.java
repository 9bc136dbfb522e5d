package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A program that waits to read one tuple. */
public final class Signs {
  public record Sign() {}

  private Signs() {}

  @Workflow
  public static Sign await(Flow flow, Sign input) {
    return flow.read(Channels.named("signs", Sign.class).at("k"));
  }
}
