package dev.fermata.core.workflow;

import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Asks twice, with both replies in one mailbox. */
final class Interview {
  record Text(String text) {}

  private static final Mailbox<Text, Text> REPLIES = Mailbox.of("replies", Text.class, Text.class);
  private static final Operation<Text, Text> ASK =
      Operation.of("mail", "ask", Text.class).question();

  private Interview() {}

  @Workflow
  static String interview(Flow flow, Text first) {
    return ask(flow, first) + " " + ask(flow, new Text("confirm?"));
  }

  @Workflow
  static String restsFirst(Flow flow, Text unused) {
    flow.read(SharedTypes.A);
    flow.sleep(Duration.ofDays(1));
    return flow.receive(REPLIES).body().text();
  }

  private static String ask(Flow flow, Text question) {
    flow.call(ASK, question);
    return flow.receive(REPLIES, Duration.ofDays(1)).map(it -> it.body().text()).orElse("none");
  }
}
