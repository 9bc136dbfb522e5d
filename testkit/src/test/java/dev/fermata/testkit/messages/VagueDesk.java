package dev.fermata.testkit.messages;

import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Workflow;

/** One of its mailboxes has a computed name, and the other one that does not suit a URL. */
final class VagueDesk {
  record Text(String text) {}

  private VagueDesk() {}

  @Workflow
  static void listens(Flow flow, Text name) {
    flow.receive(Mailbox.of(name.text(), Text.class, Text.class));
    flow.receive(Mailbox.of("in/out", Text.class, Text.class));
  }
}
