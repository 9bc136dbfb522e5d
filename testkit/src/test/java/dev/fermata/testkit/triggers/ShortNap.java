package dev.fermata.testkit.triggers;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** One of two versions of a workflow, which differ in their first sleep. */
final class ShortNap {
  private ShortNap() {}

  @Workflow
  public static void nap(Flow flow, Nap nap) {
    flow.sleep(Duration.ofMinutes(1));
    flow.sleep(Duration.ofDays(1));
  }

  record Nap() {}
}
