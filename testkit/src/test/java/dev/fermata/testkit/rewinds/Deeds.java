package dev.fermata.testkit.rewinds;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Http;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** Programs that read a lot, act on it, and then wait, so that the lot can change beneath them. */
final class Deeds {
  record Text(String text) {}

  record Search(@Http.Query("text") String text) {}

  static final Operation<Search, Text> FIND =
      Operation.of("bank", "find", Text.class).method("GET");
  static final Channels<Text> NOTES = Channels.named("notes", Text.class);
  static final Channel<Text> LOT = NOTES.at("lot");
  static final Channel<Text> GO = NOTES.asStock().at("go");
  static final Channel<Text> SEATS = NOTES.asStock().at("seats");
  static final Operation<Text, Text> PAY = Operation.of("bank", "pay", Text.class);
  static final Operation<Text, Text> MAY = Operation.of("bank", "may", Text.class).question();

  private Deeds() {}

  /** The lot's text is a list of payments, as in "a,b". */
  @Workflow
  static String pays(Flow flow, Text how) {
    var lot = flow.read(LOT).text();
    if (lot.equals("sold out")) {
      throw flow.abort("sold-out");
    }
    for (var each : lot.split(",", -1)) {
      if (!each.isEmpty()) {
        flow.call(operation(how), new Text(each));
      }
    }
    flow.take(GO);
    return lot;
  }

  @Workflow
  static void finds(Flow flow, Text how) {
    var search = new Search(flow.read(LOT).text());
    flow.call(how.text().equals("deed") ? FIND.<Search>deed().keyed() : FIND, search);
    flow.take(GO);
  }

  @Workflow
  static String paysInParallel(Flow flow, Text how) {
    var lot = flow.read(LOT).text();
    flow.forkEach(List.of(lot.split(",", -1)), (branch, it) -> branch.call(PAY, new Text(it)))
        .join();
    flow.take(GO);
    return lot;
  }

  /** For the lot "a" it gives the call up after a minute. For any other it waits an hour. */
  @Workflow
  static String givesUp(Flow flow, Text how) {
    boolean hurried = flow.read(LOT).text().equals("a");
    boolean cancels = how.text().contains("cancels");
    var operation =
        cancels ? operation(how) : operation(how).within(Duration.ofMinutes(hurried ? 1 : 60));
    var call = flow.fork(branch -> outcome(branch, operation));
    if (cancels && hurried) {
      flow.sleep(Duration.ofMinutes(1));
      call.cancel();
    }
    flow.take(GO);
    return cancels && hurried ? "cancelled" : call.join();
  }

  /** The lot reaches the sleeper only by the way that is named. */
  @Workflow
  static void sleeps(Flow flow, Text way) {
    var own = flow.privateChannel(Text.class);
    var idler = flow.fork(branch -> branch.take(NOTES.at("never")));
    var reader =
        flow.spawn(
            branch -> {
              branch.read(LOT);
              branch.put(own, new Text("read"));
              branch.put(NOTES.at("staged"), new Text("read"));
              idler.cancel();
            });
    switch (way.text()) {
      case "join" -> reader.join();
      case "private channel" -> flow.take(own);
      case "shared channel" -> flow.take(NOTES.at("staged"));
      case "cancellation" -> {
        try {
          idler.join();
        } catch (IllegalStateException _) {
          flow.put(own, new Text("cancelled"));
        }
      }
      default -> {}
    }
    flow.sleep(Duration.ofHours(1));
  }

  @Workflow
  static void stamps(Flow flow, Text when) {
    var before = flow.fork(Flow::now);
    flow.label("lot", flow.read(LOT).text()); // So a new lot needs a retry.
    var time = when.text().equals("before") ? before.join() : flow.now();
    flow.call(PAY, new Text(time + " " + flow.random(1_000_000)));
    flow.take(GO);
  }

  /** Tells the bank in which order three watchers and a call have ended. */
  @Workflow
  static void races(Flow flow, Text unused) {
    flow.read(LOT);
    var runners =
        flow.forkEach(
            List.of("x", "y", "z", "call"),
            (branch, it) ->
                (it.equals("call") ? branch.call(PAY, new Text(it)) : branch.read(NOTES.at(it)))
                    .text());
    flow.call(PAY, new Text(String.join(" ", runners.first(4))));
    flow.take(GO);
  }

  /**
   * Tells the bank who was first: a branch that reads much before its call, or one that does not.
   */
  @Workflow
  static void racesAReader(Flow flow, Text unused) {
    flow.read(LOT);
    var runners =
        flow.forkEach(
            List.of(0, 200),
            (branch, reads) -> {
              for (int i = 0; i < reads; i++) {
                branch.tryRead(NOTES.at("never"));
              }
              return branch.call(PAY, new Text("after " + reads)).text();
            });
    flow.call(PAY, new Text(String.join(", ", runners.first(2))));
    flow.take(GO);
  }

  /** Holds whichever seats it is given. The lot has nothing to do with them. */
  @Workflow
  static String holdsSeats(Flow flow, Text buyer) {
    flow.read(LOT);
    flow.call(MAY, new Text("may " + buyer.text() + " at " + flow.read(LOT).text()));
    var seats = flow.take(SEATS).text() + flow.take(SEATS).text();
    flow.call(PAY, new Text(seats));
    flow.read(GO);
    return seats;
  }

  /** The lot lists the runners, of which "watcher" waits for a tuple. It tells the bank who won. */
  @Workflow
  static String racesTheLot(Flow flow, Text how) {
    var operation = operation(how);
    var runners =
        flow.forkEach(
            List.of(flow.read(LOT).text().split(",", -1)),
            (branch, it) ->
                it.equals("watcher")
                    ? branch.read(NOTES.at(it)).text()
                    : branch.call(operation, new Text(it)).text());
    var winners = String.join(" ", runners.first(2));
    flow.call(PAY, new Text("won: " + winners));
    flow.take(GO);
    return winners;
  }

  /** Each item is reserved, takes from a stock that all share, and is charged. */
  @Workflow
  static void sharesAStock(Flow flow, Text unused) {
    flow.forkEach(
            List.of(flow.read(LOT).text().split(",", -1)),
            (branch, it) -> {
              branch.call(PAY, new Text("reserve " + it));
              branch.take(SEATS);
              return branch.call(PAY, new Text("charge " + it));
            })
        .join();
    flow.take(GO);
  }

  /** The first of the lot asks at once what a sibling asks after a question. */
  @Workflow
  static String asksAlike(Flow flow, Text unused) {
    boolean both = flow.read(LOT).text().equals("both");
    var newcomer = flow.fork(branch -> both ? branch.call(PAY, new Text("next")).text() : "");
    flow.call(PAY.question(), new Text("may"));
    var own = flow.call(PAY, new Text("next")).text();
    flow.take(GO);
    return own + " " + newcomer.join();
  }

  private static String outcome(Flow flow, Operation<Text, Text> operation) {
    try {
      return flow.call(operation, new Text("")).text();
    } catch (CallFailed failed) {
      return failed.kind().name();
    }
  }

  private static Operation<Text, Text> operation(Text how) {
    var operation = how.text().contains("question") ? PAY.<Text>question() : PAY;
    operation = how.text().contains("keyed") ? operation.keyed() : operation;
    return how.text().contains("told") ? operation.onCancel("withdraw") : operation;
  }
}
