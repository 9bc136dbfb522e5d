package dev.fermata.testkit.waits;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Programs that read a price, sleep for a minute and commit. */
final class Prices {
  record Price(int cents) {}

  record Rounds(int count) {}

  static final Channels<Price> PRICES = Channels.named("prices", Price.class);

  private static final Duration MINUTE = Duration.ofMinutes(1);

  private Prices() {}

  @Workflow
  static int sleepsAfterwards(Flow flow, Rounds rounds) {
    int cents = 0;
    for (int round = 0; round < rounds.count(); round++) {
      cents += flow.read(PRICES.at("item-" + round)).cents();
      flow.sleep(MINUTE);
    }
    return cents;
  }

  @Workflow
  static int hasADeadline(Flow flow, Rounds unused) {
    var due = flow.now().plus(MINUTE);
    int cents = flow.read(PRICES.at("item-0")).cents();
    flow.sleep(Duration.between(flow.now(), due));
    return cents;
  }
}
