package dev.fermata.verification.waits;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.Optional;

/** Asks twice, with both replies on one channel. */
final class Survey {
  record Asking(boolean withDeeds) {}

  record Polling(int minutes, boolean takes, boolean tells) {}

  record Text(String text) {}

  static final Channel<Text> REPLIES = Channels.named("replies", Text.class).at("");
  static final Channel<Text> PRICES = Channels.named("prices", Text.class).at("");
  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class);
  static final Operation<Text, Text> LOOKUP = Operation.of("shop", "find", Text.class).question();

  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private Survey() {}

  @Workflow
  static String asksTwice(Flow flow, Asking asking) {
    flow.read(PRICES);
    var mail = asking.withDeeds() ? MAIL : MAIL.question();
    return ask(flow, mail, "insurance?") + " " + ask(flow, mail, "confirm?");
  }

  @Workflow
  static String waitsMoreAtTheNewPrice(Flow flow, Asking unused) {
    if (flow.read(PRICES).text().equals("new")) {
      flow.take(REPLIES, PATIENCE).ifPresent(it -> flow.put(PRICES, it));
    }
    return ask(flow, MAIL.question(), "insurance?") + " " + ask(flow, MAIL.question(), "confirm?");
  }

  @Workflow
  static String namesThePrice(Flow flow, Asking unused) {
    var offer = "insurance at the " + flow.read(PRICES).text() + " price?";
    return ask(flow, MAIL.question(), offer) + " " + ask(flow, MAIL.question(), "confirm?");
  }

  @Workflow
  static String looksUpThePrice(Flow flow, Asking how) {
    var price = flow.read(PRICES);
    var mail = how.withDeeds() ? MAIL : MAIL.question();
    flow.call(mail, new Text("insurance?"));
    flow.call(LOOKUP, price);
    return listen(flow) + " " + ask(flow, mail, "confirm?");
  }

  @Workflow
  static String losesItsTimeout(Flow flow, Asking how) {
    boolean insists = flow.read(PRICES).text().equals("new");
    var mail = how.withDeeds() ? MAIL : MAIL.question();
    flow.call(mail, new Text("insurance?"));
    return (insists ? flow.take(REPLIES).text() : listen(flow)) + " " + ask(flow, mail, "confirm?");
  }

  @Workflow
  static String hasASecretary(Flow flow, Asking unused) {
    flow.read(PRICES);
    var letters = flow.privateChannel(Text.class);
    flow.spawn(
        secretary -> {
          secretary.call(MAIL.question(), secretary.take(letters));
          secretary.call(MAIL.question(), secretary.take(letters));
        });
    flow.put(letters, new Text("insurance?"));
    var first = listen(flow);
    flow.put(letters, new Text("confirm?"));
    return first + " " + listen(flow);
  }

  @Workflow
  static String asksInABranchFirst(Flow flow, Asking unused) {
    flow.read(PRICES);
    flow.call(MAIL, new Text("hello"));
    var slow = flow.fork(branch -> branch.call(LOOKUP, new Text("insurance?")));
    var replies = listen(flow) + " " + ask(flow, MAIL.question(), "confirm?");
    slow.cancel();
    return replies;
  }

  @Workflow
  static String weighsABatch(Flow flow, Asking unused) {
    var batch = flow.take(REPLIES).text() + flow.take(REPLIES, PATIENCE).map(Text::text).orElse("");
    flow.call(LOOKUP, new Text(batch));
    return batch;
  }

  @Workflow
  static String polls(Flow flow, Polling how) {
    var deadline = flow.now().plus(Duration.ofMinutes(how.minutes()));
    flow.read(PRICES);
    var reply = Optional.<Text>empty();
    while (reply.isEmpty() && flow.now().isBefore(deadline)) {
      flow.call(MAIL.question(), new Text("status?"));
      reply = how.takes() ? flow.take(REPLIES, PATIENCE) : flow.read(REPLIES, PATIENCE);
    }
    var outcome = reply.orElse(new Text("none"));
    return (how.tells() ? flow.call(MAIL, outcome) : outcome).text();
  }

  private static String ask(Flow flow, Operation<Text, Text> mail, String text) {
    flow.call(mail, new Text(text));
    return listen(flow);
  }

  private static String listen(Flow flow) {
    return flow.take(REPLIES, PATIENCE).map(Text::text).orElse("none");
  }
}
