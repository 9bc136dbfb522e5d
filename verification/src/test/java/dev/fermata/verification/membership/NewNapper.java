package dev.fermata.verification.membership;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The new version of the workflow type {@code nap}. */
final class NewNapper {
  record Nap(int seconds) {}

  private NewNapper() {}

  @Workflow
  public static String nap(Flow flow, Nap nap) {
    flow.sleep(Duration.ofSeconds(nap.seconds()));
    return "new";
  }
}
