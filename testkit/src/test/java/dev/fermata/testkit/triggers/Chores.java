package dev.fermata.testkit.triggers;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.time.Instant;

/** Workflows that triggers start, and that record when they ran. */
final class Chores {
  record Chore(String name, int hours) {}

  record Offer(String name, Instant until) {}

  record Ran(String name, Instant at) {}

  static final Channels<Chore> CHORES = Channels.named("chores", Chore.class);
  static final Channels<Offer> OFFERS = Channels.named("offers", Offer.class);
  static final Channels<Offer> LAPSED = Channels.named("lapsed", Offer.class);
  static final Channel<Ran> RAN = Channels.named("ran", Ran.class).at("");

  private Chores() {}

  @Workflow
  public static void chore(Flow flow, Chore chore) {
    flow.put(RAN, new Ran(chore.name(), flow.now()));
    flow.sleep(Duration.ofHours(chore.hours()));
    if (chore.name().equals("poison")) {
      throw flow.abort("inedible");
    }
  }

  @Workflow
  public static void postpone(Flow flow, Chore chore) {
    flow.sleep(Duration.ofHours(chore.hours()));
    flow.put(CHORES.at("later"), new Chore(chore.name(), 0));
  }

  @Workflow
  public static void mourn(Flow flow, Offer offer) {
    flow.put(RAN, new Ran(offer.name(), flow.now()));
  }

  @Workflow
  public static void hang(Flow flow, Chore chore) {
    var _ = flow.take(CHORES.at(chore.name()));
  }
}
