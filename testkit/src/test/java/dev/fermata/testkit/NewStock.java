package dev.fermata.testkit;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A version of {@link Stock}. */
final class NewStock {
  private NewStock() {}

  @Workflow(readOnly = true)
  static long report(Flow flow, Stock.Unit unused) {
    return Stock.report(flow, Stock.SoundUnit.class);
  }

  @Workflow
  static void rest(Flow flow, Stock.Unit unused) {
    if (!Stock.rests(flow)) {
      flow.sleep(Duration.ofHours(1));
    }
  }
}
