package dev.fermata.verification.known;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Programs that wait for two replies on one channel, each for ten minutes. */
final class Insurance {
  record Text(String text) {}

  static final Channel<Text> REPLIES = Channels.named("replies", Text.class).at("");
  static final Channel<Text> PRICES = Channels.named("prices", Text.class).at("");
  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class);

  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private Insurance() {}

  /** At the new price, the questions are asked by the second branch. */
  @Workflow
  static String asksInABranch(Flow flow, Text unused) {
    if (flow.read(PRICES).text().equals("new")) {
      flow.spawn(_ -> {}).join();
    }
    return flow.fork(branch -> ask(branch, "insurance?") + " " + ask(branch, "confirm?")).join();
  }

  @Workflow
  static String hasAChoice(Flow flow, Text unused) {
    var reply = REPLIES.take();
    var first = flow.await(reply.or(PRICES.read()), PATIENCE);
    var second = ask(flow, "confirm?");
    return first.map(it -> it.has(reply) ? "yes" : "price").orElse("none") + " " + second;
  }

  private static String ask(Flow flow, String question) {
    flow.call(MAIL, new Text(question));
    return flow.take(REPLIES, PATIENCE).map(Text::text).orElse("none");
  }
}
