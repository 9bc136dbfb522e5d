package dev.fermata.cli.console;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Answers a message, pays for a lot that can change under it, and reserves another. */
final class Bidder {
  record Text(String text) {}

  record Paid() {}

  static final Mailbox<Text, Text> GREET = Mailbox.of("greet", Text.class, Text.class);
  static final Channels<Text> LOTS = Channels.named("lots", Text.class);

  private Bidder() {}

  /** Commits a lot that it has read before a message. */
  @Workflow
  static Text offer(Flow flow, Text day) {
    var lot = flow.read(LOTS.at(day.text()));
    flow.label("stage", "offered");
    flow.receive(GREET);
    return lot;
  }

  @Workflow
  static void bid(Flow flow, Text name) {
    flow.reply(flow.receive(GREET), new Text("hello from " + name.text()));
    flow.call(Operation.of("office", "pay", Paid.class), flow.read(LOTS.at("today")));
    var _ = flow.reserve(LOTS.at("tomorrow"), 1, Duration.ofDays(1));
    flow.take(Channels.named("signals", Text.class).at("never"));
  }
}
