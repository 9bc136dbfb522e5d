package dev.fermata.cli.console;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Answers a message, and then pays for a lot that can change under it. */
final class Bidder {
  record Text(String text) {}

  record Paid() {}

  static final Mailbox<Text, Text> GREET = Mailbox.of("greet", Text.class, Text.class);
  static final Channels<Text> LOTS = Channels.named("lots", Text.class);

  private Bidder() {}

  @Workflow
  static void bid(Flow flow, Text name) {
    flow.reply(flow.receive(GREET), new Text("hello from " + name.text()));
    flow.call(Operation.of("office", "pay", Paid.class), flow.take(LOTS.at("today")));
    flow.take(LOTS.at("never"));
  }
}
