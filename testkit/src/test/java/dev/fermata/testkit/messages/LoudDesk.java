package dev.fermata.testkit.messages;

import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Workflow;

/** A later version of {@link Desk#collects}, whose replies differ from the second on. */
final class LoudDesk {
  record Text(String text) {}

  static final Mailbox<Text, Text> NOTES = Mailbox.of("notes", Text.class, Text.class);

  private LoudDesk() {}

  @Workflow
  static String collects(Flow flow, Text unused) {
    var first = flow.receive(NOTES);
    flow.reply(first, first.body());
    var second = flow.receive(NOTES);
    flow.reply(second, new Text(first.body().text() + second.body().text() + "!"));
    return "loud";
  }
}
