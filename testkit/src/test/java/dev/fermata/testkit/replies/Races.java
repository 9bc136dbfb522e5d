package dev.fermata.testkit.replies;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Hears inputs of all kinds at once. A new price pauses it meanwhile. */
final class Races {
  record Text(String text) {}

  static final Channel<Text> PRICES = Channels.named("prices", Text.class).at("");
  static final Channels<Text> BIDS = Channels.named("bids", Text.class);
  static final Mailbox<Text, Text> BUYER = Mailbox.of("buyer", Text.class, Text.class);
  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class);
  static final Operation<Text, Text> QUOTE = Operation.of("shop", "quote", Text.class).question();
  static final Duration PATIENCE = Duration.ofHours(1);

  private Races() {}

  @Workflow
  static String hearsAll(Flow flow, Text unused) {
    var heard = flow.privateChannel(Text.class);
    for (var kind : List.of("ann", "bob", "message", "answer", "timer")) {
      flow.spawn(
          branch -> {
            for (int i = kind.equals("ann") ? 2 : 1; i > 0; i--) {
              switch (kind) {
                case "message" -> branch.receive(BUYER);
                case "answer" -> branch.call(QUOTE, unused);
                case "timer" -> branch.sleep(PATIENCE);
                default -> branch.take(BIDS.at(kind));
              }
              branch.put(heard, new Text(kind + " " + i));
            }
          });
    }
    flow.call(MAIL, flow.read(PRICES));

    var kinds = new ArrayList<String>();
    while (kinds.size() < 6) {
      kinds.add(flow.take(heard).text().split(" ", -1)[0]);
    }
    return String.join(" ", kinds);
  }

  @Workflow
  static String hearsEachTwice(Flow flow, Text unused) {
    var bidders =
        flow.forkEach(
            List.of("ann", "bob"),
            (branch, name) -> {
              branch.take(BIDS.at(name));
              branch.take(BIDS.at(name));
              return name;
            });
    flow.call(MAIL, flow.read(PRICES));
    return bidders.first(1).getFirst();
  }

  /** Nobody hears of its first sleep's end, so a new price starts that again. */
  @Workflow
  static String hearsBesideASleep(Flow flow, Text rival) {
    flow.read(PRICES);
    flow.spawn(branch -> branch.sleep(PATIENCE));
    var racers =
        flow.forkEach(
            List.of(rival.text(), "ann"),
            (branch, name) -> {
              branch.await(name.equals("message") ? BUYER.next() : BIDS.at(name).take());
              return name;
            });
    var watcher = flow.spawn(branch -> branch.read(BIDS.at("never")));
    var order = String.join(" ", racers.first(2));
    watcher.cancel();
    return order;
  }

  /** A new price changes its question, and then pauses it while its race is open. */
  @Workflow
  static String racesAfterAQuote(Flow flow, Text unused) {
    var price = flow.read(PRICES);
    flow.call(QUOTE, price);
    var bidders = flow.forkEach(List.of("ann", "bob"), (branch, it) -> branch.take(BIDS.at(it)));
    flow.call(MAIL, price);
    return bidders.first(1).getFirst().text();
  }

  /** Nothing races its sleep. */
  @Workflow
  static void sleepsBeside(Flow flow, Text how) {
    if (how.text().equals("by the clock")) {
      var _ = flow.now();
    }
    var sleeper = flow.spawn(branch -> branch.sleep(PATIENCE));
    flow.call(MAIL, flow.read(PRICES));
    flow.call(QUOTE, how);
    flow.call(MAIL, how);
    sleeper.join();
  }
}
