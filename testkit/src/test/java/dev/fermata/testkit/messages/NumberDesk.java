package dev.fermata.testkit.messages;

import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Workflow;

/** A later version of {@link Desk#opensAtTheBell}, whose notes must have a number as their text. */
final class NumberDesk {
  record Text(String text) {}

  record Figure(int text) {}

  static final Mailbox<Figure, Figure> NOTES = Mailbox.of("notes", Figure.class, Figure.class);
  static final Mailbox<Text, Text> BELL = Mailbox.of("bell", Text.class, Text.class);

  private NumberDesk() {}

  @Workflow
  static String opensAtTheBell(Flow flow, Text unused) {
    flow.receive(BELL);
    return "number " + flow.receive(NOTES).body().text();
  }
}
