package dev.fermata.testkit;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The workflow of CoverageTest. */
interface Kiosk {
  record Unit() {}

  Channel<Unit> STOCK = Channels.named("stock", Unit.class).at("");

  @Workflow
  static String buy(Flow flow, Unit unused) {
    var got = flow.fork(branch -> branch.tryTake(STOCK).isPresent());
    flow.sleep(Duration.ofHours(1));
    if (got.join()) {
      return "bought";
    }
    return "sold-out";
  }
}
