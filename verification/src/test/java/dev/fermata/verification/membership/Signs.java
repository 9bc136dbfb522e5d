package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A program that waits to read one tuple, or sleeps. */
public final class Signs {
  public record Sign() {}

  public record Input(String padding) {}

  public record Nap(long millis) {}

  private Signs() {}

  @Workflow
  public static Sign sleep(Flow flow, Nap nap) {
    flow.sleep(Duration.ofMillis(nap.millis));
    return new Sign();
  }

  @Workflow
  public static Sign await(Flow flow, Input input) {
    return flow.read(Channels.named("signs", Sign.class).at("k"));
  }
}
