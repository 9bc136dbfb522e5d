package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Is within every limit of the table, and holds more than any checkpoint can. */
final class Hoarder {
  record None() {}

  @Workflow
  static int hoard(Flow flow, None none) {
    var large = new byte[65 << 20];
    var own = flow.privateChannel(None.class);
    for (int i = 0; i < 12_000; i++) {
      var _ = flow.tryTake(own);
    }
    flow.sleep(Duration.ofMinutes(1));
    return large.length;
  }
}
