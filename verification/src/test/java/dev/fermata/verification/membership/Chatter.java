package dev.fermata.verification.membership;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Writes 10 KB a second to its home's log, and keeps little of that in the state. */
final class Chatter {
  record Talk(int seconds) {}

  record Progress(int step, String text) {}

  private Chatter() {}

  @Workflow
  public static void chatter(Flow flow, Talk talk) {
    for (int step = 0; step < 4 * talk.seconds(); step++) {
      flow.publish(new Progress(step, "x".repeat(2_500)));
      flow.sleep(Duration.ofMillis(250));
    }
  }
}
