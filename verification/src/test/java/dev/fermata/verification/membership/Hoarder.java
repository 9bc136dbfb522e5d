package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A workflow that keeps a reservation until it is cancelled. */
final class Hoarder {
  record Wish(String item) {}

  record Unit() {}

  private Hoarder() {}

  @Workflow
  public static void hoard(Flow flow, Wish wish) {
    var _ =
        flow.reserve(Channels.named("stock", Unit.class).at(wish.item()), 1, Duration.ofDays(1));
    flow.sleep(Duration.ofDays(1));
  }
}
