package dev.fermata.verification.known;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Workflows whose timers and races come out wrong if their orders change under them. */
final class Orders {
  record Order(String name) {}

  static final Channel<Order> OPEN = Channels.named("orders", Order.class).at("open");
  static final Channel<Order> WITHDRAWN = Channels.named("orders", Order.class).at("withdrawn");
  static final Operation<Order, Order> ASK = Operation.of("shop", "ask", Order.class);
  static final Operation<Order, Order> TELL = Operation.of("buyer", "tell", Order.class);
  static final Operation<Order, Order> SIGN = Operation.of("boss", "sign", Order.class);

  private Orders() {}

  /** Gives the shop a day if there is an open order, and else five minutes. */
  @Workflow
  static void askInTime(Flow flow, Order summary) {
    var timeout = flow.count(OPEN) > 0 ? Duration.ofDays(1) : Duration.ofMinutes(5);
    var question = flow.fork(branch -> branch.call(ASK.within(timeout), summary));
    flow.call(SIGN, summary);
    flow.take(WITHDRAWN); // It comes after the order, so the next call cannot rest on the count.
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
