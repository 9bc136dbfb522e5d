package dev.fermata.verification.waits;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Asks twice, with both replies on one channel. */
final class Survey {
  record Asking(boolean withDeeds) {}

  record Text(String text) {}

  static final Channel<Text> REPLIES = Channels.named("replies", Text.class).at("");
  static final Channel<Text> PRICES = Channels.named("prices", Text.class).at("");
  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class);

  private Survey() {}

  @Workflow
  static String asksTwice(Flow flow, Asking asking) {
    flow.read(PRICES);
    var mail = asking.withDeeds() ? MAIL : MAIL.question();
    return ask(flow, mail, "insurance?") + " " + ask(flow, mail, "confirm?");
  }

  private static String ask(Flow flow, Operation<Text, Text> mail, String text) {
    flow.call(mail, new Text(text));
    return flow.take(REPLIES, Duration.ofMinutes(10)).map(Text::text).orElse("none");
  }
}
