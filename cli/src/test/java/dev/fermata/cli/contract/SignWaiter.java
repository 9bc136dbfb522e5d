package dev.fermata.cli.contract;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A program that waits to read one tuple. */
public final class SignWaiter {
  public record Sign() {}

  private SignWaiter() {}

  @Workflow
  public static Sign awaitSign(Flow flow, Sign input) {
    return flow.read(Channels.named("signs", Sign.class).at("k"));
  }
}
