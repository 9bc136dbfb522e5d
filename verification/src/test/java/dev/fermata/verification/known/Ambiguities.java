package dev.fermata.verification.known;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Programs whose replies are hard to tell from data, or to put in order. */
final class Ambiguities {
  record Text(String text) {}

  record Price(int cents) {}

  static final Channel<Price> PRICES = Channels.named("prices", Price.class).at("");
  static final Channels<Text> REPLIES = Channels.named("replies", Text.class);
  static final Mailbox<Text, Text> BUYER = Mailbox.of("buyer", Text.class, Text.class);
  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class);
  static final Operation<Text, Text> HOLD = Operation.of("desk", "hold", Text.class).question();

  private Ambiguities() {}

  @Workflow
  static void coolsOff(Flow flow, Text unused) {
    flow.read(PRICES);
    flow.sleep(Duration.ofMinutes(2));
  }

  /** A new price or a failed mail pauses it while its race is open. */
  @Workflow(pauseOnFailure = true)
  static String racesForTwoBids(Flow flow, Text unused) {
    var bidders =
        flow.forkEach(
            List.of("ann", "bob"),
            (branch, name) -> {
              branch.take(REPLIES.at(name));
              branch.take(REPLIES.at(name));
              return name;
            });
    flow.call(MAIL.keyed().retrying(Retry.upTo(2)), new Text("at " + flow.read(PRICES).cents()));
    return bidders.first(1).getFirst();
  }

  /** Returns the question whose wait has got a reply. Its input is the key of their channel. */
  @Workflow
  static String asksMoreAtANewPrice(Flow flow, Text key) {
    var questions = new ArrayList<>(List.of("confirm?"));
    if (flow.read(PRICES).cents() > 0) {
      questions.addFirst("insurance?");
    }
    for (var question : questions) {
      flow.call(MAIL.question(), new Text(question));
    }
    var replies = REPLIES.at(key.text().isEmpty() ? flow.id() : key.text());
    flow.take(replies);
    flow.call(HOLD, key);
    return questions.getFirst();
  }

  /** It says nothing before its first wait. Returns the wait that has got the reply. */
  @Workflow
  static String listensBeforeItAsks(Flow flow, Text unused) {
    int cents = flow.read(PRICES).cents();
    if (flow.take(REPLIES.at(""), Duration.ofMinutes(5)).isPresent()) {
      return "unasked at " + cents;
    }
    flow.call(MAIL.question(), new Text("confirm at " + cents + "?"));
    flow.call(HOLD, unused);
    flow.tryRead(REPLIES.at("other"));
    flow.call(MAIL.question(), new Text("still there?"));
    flow.take(REPLIES.at(""));
    return "confirmed at " + cents;
  }

  @Workflow
  static String pollsUntilADeadline(Flow flow, Text unused) {
    var due = flow.now().plus(Duration.ofMinutes(10));
    flow.read(PRICES);
    var reply = "none";
    while (reply.equals("none") && flow.now().isBefore(due)) {
      reply = flow.receive(BUYER, Duration.ofMinutes(1)).map(it -> it.body().text()).orElse(reply);
    }
    flow.call(HOLD, unused);
    return reply;
  }
}
