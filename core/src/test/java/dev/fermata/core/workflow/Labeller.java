package dev.fermata.core.workflow;

import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Workflow;
import java.util.List;

/** Reports only by {@code labels}. */
final class Labeller {
  record Text(String text) {}

  private static final Mailbox<Text, Text> REPLIES = Mailbox.of("replies", Text.class, Text.class);

  private Labeller() {}

  @Workflow
  static String offer(Flow flow, Text price) {
    flow.labels("price", List.of(price.text()));
    return flow.receive(REPLIES).body().text();
  }
}
