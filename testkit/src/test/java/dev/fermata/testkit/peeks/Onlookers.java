package dev.fermata.testkit.peeks;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Message;
import dev.fermata.api.Operation;
import dev.fermata.api.SkipsMalformed;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** Workflows that peek, or that ask when their messages came. */
final class Onlookers {
  record Nothing() {}

  @SkipsMalformed
  record Price(long cents) {}

  record Text(String text) {}

  record Times(Instant began, List<Instant> received) {}

  static final Channel<Price> PRICES = Channels.named("prices", Price.class).at("lamp");
  static final Channel<Text> NAMES = Channels.named("names", Text.class).at("");
  static final Channel<Text> PAGES = Channels.named("pages", Text.class).at("");
  static final Operation<Text, Text> ASK =
      Operation.of("desk", "ask", Text.class).keyed().question();
  static final Mailbox<Text, Text> NOTES = Mailbox.of("notes", Text.class, Text.class);

  private Onlookers() {}

  private static String cents(Optional<Price> price) {
    return price.map(it -> "" + it.cents()).orElse("none");
  }

  @Workflow
  static String twice(Flow flow, Nothing input) {
    var first = cents(flow.peek(PRICES));
    flow.call(ASK, new Text(first));
    return first + " " + cents(flow.peek(PRICES));
  }

  @Workflow
  static String afterARead(Flow flow, Nothing input) {
    var name = flow.read(NAMES).text();
    var price = cents(flow.peek(PRICES));
    flow.call(ASK, new Text(price));
    return name + " " + price;
  }

  @Workflow
  static String dear(Flow flow, Nothing input) {
    return cents(flow.peek(PRICES.where(Price::cents, Is.atLeast(1000))));
  }

  @Workflow
  static String afterStaging(Flow flow, Nothing input) {
    flow.take(PRICES);
    flow.put(PRICES, new Price(1));
    return cents(flow.peek(PRICES)) + " " + cents(flow.tryRead(PRICES));
  }

  @Workflow
  static String privately(Flow flow, Nothing input) {
    var own = flow.privateChannel(Price.class);
    var before = cents(flow.peek(own));
    flow.put(own, new Price(1));
    return before + " " + cents(flow.peek(own)) + " " + flow.count(own);
  }

  @Workflow
  static String inBranches(Flow flow, Nothing input) {
    var seen =
        flow.forkEach(
            List.of(2, 1, 0),
            (branch, hours) -> {
              branch.sleep(Duration.ofHours(hours));
              return cents(branch.peek(PRICES));
            });
    return String.join(" ", seen.join());
  }

  @Workflow(readOnly = true)
  static String report(Flow flow, Nothing input) {
    var first = cents(flow.tryRead(PRICES));
    flow.call(ASK, new Text(first));
    return first + " " + cents(flow.peek(PRICES)) + " " + cents(flow.tryRead(PRICES));
  }

  @Workflow
  static void withoutEnd(Flow flow, Nothing input) {
    while (true) {
      flow.peek(PAGES);
    }
  }

  /** Takes its messages a day late, and holds them in an order that asks for their times. */
  @Workflow
  static Times slowReader(Flow flow, Nothing input) {
    var began = flow.now();
    flow.sleep(Duration.ofDays(1));
    var messages = new TreeSet<Message<Text, Text>>(Comparator.comparing(Message::receivedAt));
    messages.add(flow.receive(NOTES));
    messages.add(flow.receive(NOTES));
    return flow.fork(
            branch -> {
              branch.sleep(Duration.ofDays(1));
              return new Times(began, messages.stream().map(Message::receivedAt).toList());
            })
        .join();
  }

  @Workflow
  static Times renamed(Flow flow, Nothing input) {
    var began = flow.now();
    flow.read(NAMES);
    var message = flow.receive(NOTES);
    flow.call(ASK, new Text("" + message.receivedAt()));
    return new Times(began, List.of(message.receivedAt()));
  }

  @Workflow
  static Instant madeUp(Flow flow, Nothing input) {
    flow.sleep(Duration.ofDays(1));
    return new Message<Text, Text>("notes", "1", new Text("")).receivedAt();
  }
}
