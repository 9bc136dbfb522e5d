package dev.fermata.verification.membership;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A version of the workflow type {@code nap} that sleeps beside a branch which has failed. */
final class FailingNapper {
  record Nap(int seconds) {}

  private FailingNapper() {}

  @Workflow
  public static void nap(Flow flow, Nap nap) {
    flow.spawn(
        _ -> {
          throw new IllegalStateException("a bug");
        });
    flow.sleep(Duration.ofSeconds(nap.seconds()));
  }
}
