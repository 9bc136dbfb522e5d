package dev.fermata.testkit.conflicts;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Workflows whose timers and races depend on their orders. */
final class Orders {
  record Order(String name) {}

  static final Channel<Order> OPEN = Channels.named("orders", Order.class).at("open");
  static final Channel<Order> WITHDRAWN = Channels.named("orders", Order.class).at("withdrawn");
  static final Channel<Order> STOCK = Channels.named("stock", Order.class).asStock().at("");
  static final Operation<Order, Order> ASK = Operation.of("shop", "ask", Order.class).question();
  static final Operation<Order, Order> TELL = Operation.of("buyer", "tell", Order.class);
  static final Operation<Order, Order> SIGN = Operation.of("boss", "sign", Order.class).question();

  private Orders() {}

  /** Gives the shop a day if there is an open order, and else five minutes. */
  @Workflow
  static void askInTime(Flow flow, Order summary) {
    var timeout = flow.count(OPEN) > 0 ? Duration.ofDays(1) : Duration.ofMinutes(5);
    var question = flow.fork(branch -> branch.call(ASK.within(timeout), summary));
    flow.call(SIGN, summary);
    flow.take(STOCK); // It comes after the order, so the next call cannot rest on the count.
    flow.call(TELL, new Order(timeout.toString()));
    question.join();
  }

  @Workflow
  static void sleepForEach(Flow flow, Order summary) {
    for (var copies : flow.readAll(OPEN)) {
      flow.sleep(Duration.ofHours(1));
      flow.call(TELL, copies.tuple());
    }
    flow.call(SIGN, summary);
  }

  @Workflow
  static void sleepByIndex(Flow flow, Order where) {
    var orders = flow.readAll(OPEN);
    for (int i = 0; i < orders.size(); i++) {
      var order = orders.get(i).tuple();
      if (where.name().equals("here")) {
        sleepAndTell(flow, order);
      } else {
        flow.fork(branch -> sleepAndTell(branch, order)).join();
      }
    }
    flow.call(SIGN, where);
  }

  private static Order sleepAndTell(Flow flow, Order order) {
    flow.sleep(Duration.ofHours(1));
    return flow.call(TELL, order);
  }

  /** Asks about each order after a pause, and waits an hour for the first answer. */
  @Workflow
  static String askAfterAPause(Flow flow, Order summary) {
    var answers = flow.privateChannel(Order.class);
    var askers =
        flow.forkEach(
            flow.readAll(OPEN),
            (branch, copies) -> {
              branch.sleep(Duration.ofSeconds(1));
              branch.put(answers, branch.call(TELL, copies.tuple()));
              return true;
            });
    var first = flow.take(answers, Duration.ofHours(1)).map(Order::name).orElse("nobody");
    askers.cancel();
    flow.call(SIGN, summary);
    return first;
  }

  /** Sleeps for each order in a branch, while it waits for its signature. */
  @Workflow
  static void sleepMeanwhile(Flow flow, Order summary) {
    for (var copies : flow.readAll(OPEN)) {
      var order = copies.tuple();
      var _ = flow.spawn(branch -> sleepAndTell(branch, order));
    }
    flow.call(SIGN, summary);
  }

  /** Gives the shop an hour, or four if there is an open order. It sleeps after that, or beside. */
  @Workflow
  static String askAndSleep(Flow flow, Order when) {
    var timeout = Duration.ofHours(flow.count(OPEN) > 0 ? 4 : 1);
    var question = flow.fork(branch -> askWithin(branch, timeout, when));
    if (when.name().equals("after")) {
      question.join();
    }
    flow.sleep(Duration.ofHours(2));
    flow.call(SIGN, when);
    return question.join();
  }

  private static String askWithin(Flow flow, Duration timeout, Order order) {
    try {
      return flow.call(ASK.within(timeout), order).name();
    } catch (CallFailed failed) {
      return failed.kind().name();
    }
  }

  /** Asks about each order, and waits an hour for the first answer. It cancels no question. */
  @Workflow
  static String askAboutEach(Flow flow, Order summary) {
    var answers = flow.privateChannel(Order.class);
    var _ =
        flow.forkEach(
            flow.readAll(OPEN),
            (branch, copies) -> {
              branch.put(answers, branch.call(ASK, copies.tuple()));
              return true;
            });
    var first = flow.take(answers, Duration.ofHours(1)).map(Order::name).orElse("nobody");
    flow.call(SIGN, summary);
    return first;
  }

  /** Tells the buyer of the orders, and again an hour later. A question to the shop runs beside. */
  @Workflow
  static void tellTwice(Flow flow, Order summary) {
    var orders = flow.count(OPEN);
    flow.call(TELL, new Order("notice of " + orders));
    var done = flow.privateChannel(Order.class);
    var _ = flow.spawn(branch -> branch.call(ASK, summary));
    var _ =
        flow.spawn(branch -> branch.put(done, sleepAndTell(branch, new Order("bill " + orders))));
    flow.take(done);
    flow.call(SIGN, summary);
  }

  /** Tells the buyer of each order with a random code, and checks that the answer repeats both. */
  @Workflow
  static void tellWithCodes(Flow flow, Order summary) {
    for (var copies : flow.readAll(OPEN)) {
      var coded = new Order(copies.tuple().name() + " " + flow.random(1_000_000));
      if (!flow.call(TELL, coded).equals(coded)) {
        throw flow.abort("mixed up");
      }
    }
    flow.call(SIGN, summary);
  }

  /** Likewise, but it draws all the codes before its first call. */
  @Workflow
  static void tellWithCodesDrawnAhead(Flow flow, Order summary) {
    var orders =
        flow.readAll(OPEN).stream()
            .map(copies -> new Order(copies.tuple().name() + " " + flow.random(1_000_000)))
            .toList();
    for (var coded : orders) {
      if (!flow.call(TELL, coded).equals(coded)) {
        throw flow.abort("mixed up");
      }
    }
    flow.call(SIGN, summary);
  }

  /** Has the orders checked, and then waits an hour for a withdrawal. Its watcher stays. */
  @Workflow
  static void checkThenWatch(Flow flow, Order summary) {
    flow.call(ASK, new Order("" + flow.count(OPEN)));
    var news = flow.privateChannel(Order.class);
    var watcher = flow.spawn(branch -> branch.put(news, branch.take(WITHDRAWN)));
    flow.call(TELL, flow.take(news, Duration.ofHours(1)).orElse(new Order("shipped")));
    flow.call(SIGN, summary);
    watcher.cancel();
  }

  /** Ships, unless a withdrawal comes first. */
  @Workflow
  static void shipUnlessWithdrawn(Flow flow, Order summary) {
    var watcher =
        flow.spawn(
            branch -> {
              branch.call(TELL, branch.take(WITHDRAWN));
              throw branch.abort("withdrawn");
            });
    flow.call(ASK, summary);
    if (flow.count(OPEN) > 0) {
      flow.call(ASK, new Order("one more"));
    }
    watcher.cancel();
    flow.call(TELL, new Order("shipped"));
    flow.call(SIGN, summary);
  }
}
