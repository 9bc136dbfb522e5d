package dev.fermata.testkit.rewinds;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Programs that go through a list of orders, and end at a gate. */
final class Orders {
  record Way(String name) {}

  record Order(String id, String status, String updated, int version) {}

  record Ask(String text) {}

  static final Channel<Order> OPEN = Channels.named("orders", Order.class).at("");
  static final Channel<Ask> WITHDRAWN = Channels.named("withdrawn", Ask.class).asStock().at("");
  static final Operation<Ask, Ask> PAY = Operation.of("bank", "pay", Ask.class);
  static final Operation<Ask, Ask> ASK = Operation.of("shop", "ask", Ask.class).keyed().question();
  static final Operation<Ask, Ask> GATE = Operation.of("gate", "pass", Ask.class).question();
  static final Operation<Ask, Ask> CHECK = Operation.of("clerk", "check", Ask.class).question();
  static final Duration HOUR = Duration.ofHours(1);

  private Orders() {}

  @Workflow
  static void ship(Flow flow, Ask order) {}

  @Workflow
  static String paysWithReferences(Flow flow, Way way) {
    if (way.name().equals("child")) {
      flow.forkEach(
              orders(flow),
              (branch, it) ->
                  branch.call(PAY, new Ask(branch.startAfterCommit("ship", new Ask(it.id())))))
          .join();
      return pass(flow, "");
    }
    var lines =
        flow.forkEach(
            orders(flow),
            (branch, it) ->
                it.id()
                    + " "
                    + (way.name().equals("now") ? branch.now() : branch.random(1L << 40)));
    return pass(flow, flow.call(PAY, new Ask("" + lines.join())).text());
  }

  /** Reads the clock at one line if there are orders, and at another if not. */
  @Workflow
  static long readsTheClock(Flow flow, Way way) {
    var started = flow.now();
    if (orders(flow).isEmpty()) {
      return Duration.between(started, flow.now()).toMillis();
    }
    var _ = pass(flow, "" + flow.now());
    return 0;
  }

  @Workflow
  static String sleepsAndPays(Flow flow, Way way) {
    var forks = new ArrayList<Fork<Ask>>();
    for (var order : orders(flow)) {
      if (way.name().equals("fork")) {
        forks.add(flow.fork(branch -> sleepAndPay(branch, order)));
      } else {
        sleepAndPay(flow, order);
      }
    }
    for (var fork : forks) {
      fork.join();
    }
    return pass(flow, "");
  }

  /** Asks about each order, and waits an hour for the first answer. */
  @Workflow
  static String asksInTime(Flow flow, Way way) {
    var answers = flow.privateChannel(Ask.class);
    var questions = new ArrayList<>(orders(flow).stream().map(it -> new Ask(it.id())).toList());
    if (way.name().equals("race")) {
      questions.add(new Ask("none"));
      var racers = flow.forkEach(questions, Orders::askOrSleep);
      return pass(flow, racers.first(1).getFirst());
    }
    var asking = flow.forkEach(questions, (branch, it) -> answer(branch, it, answers));
    var first = flow.take(answers, HOUR).map(Ask::text).orElse("none");
    asking.cancel();
    return pass(flow, first);
  }

  /** Three workers share a queue of questions, and two answers are needed. */
  @Workflow
  static String asksInAPool(Flow flow, Way way) {
    var queue = flow.privateChannel(Ask.class);
    var answers = flow.privateChannel(Ask.class);
    for (var order : orders(flow)) {
      flow.put(queue, new Ask(order.id()));
    }
    var workers =
        flow.forkEach(
            List.of(1, 2, 3),
            (branch, _) -> {
              while (true) {
                answer(branch, branch.take(queue), answers);
              }
            });
    var two = flow.take(answers).text() + flow.take(answers).text();
    workers.cancel();
    return pass(flow, two);
  }

  /** Watches for a withdrawal while there are no orders, and it has to ask for some. */
  @Workflow
  static String watches(Flow flow, Way way) {
    var watcher =
        flow.spawn(
            branch -> {
              throw branch.abort(branch.take(WITHDRAWN).text());
            });
    flow.call(PAY, new Ask("deposit"));
    if (orders(flow).isEmpty()) {
      flow.call(ASK, new Ask("back order"));
    }
    flow.call(PAY, new Ask("fee"));
    watcher.cancel();
    return pass(flow, "shipped");
  }

  /** Returns the time between two rounds, each of which reads the clock in 511 other places. */
  @Workflow
  static long readsTheClockInRounds(Flow flow, Way way) {
    var times = new ArrayList<Instant>();
    for (int round = 0; round < 2; round++) {
      times.add(flow.now());
      walk(flow, 1);
      flow.sleep(HOUR);
    }
    return Duration.between(times.getFirst(), times.getLast()).toMillis();
  }

  private static void walk(Flow flow, int node) {
    if (node < 512) {
      var _ = flow.now();
      if (node % 16 == 0) {
        flow.call(PAY, new Ask("" + node));
      }
      walk(flow, 2 * node);
      walk(flow, 2 * node + 1);
    }
  }

  /** A fallback comes after an hour, and before an offer that nobody cancels. */
  @Workflow
  static String fallsBack(Flow flow, Way way) {
    var order = flow.read(OPEN);
    var offers = flow.privateChannel(Ask.class);
    var _ =
        flow.spawn(
            branch -> {
              boolean takes = way.name().equals("take");
              branch.put(offers, takes ? branch.take(WITHDRAWN) : branch.call(ASK, new Ask("")));
            });
    var winner = new Ask("fallback");
    if (way.name().equals("timeout")) {
      var _ = flow.spawn(branch -> branch.call(GATE, new Ask("audit " + order)));
      winner = flow.take(offers, HOUR).orElse(winner);
    } else {
      var _ =
          flow.spawn(
              branch -> {
                branch.sleep(HOUR);
                branch.put(offers, new Ask(order.id().isEmpty() ? "" : "fallback"));
              });
      winner = flow.take(offers);
    }
    flow.call(PAY, winner);
    flow.call(ASK, new Ask("sign"));
    return winner.text();
  }

  /** An offer beats its timeout, while a reminder sleeps that is in no race. */
  @Workflow
  static String remindsOnTheSide(Flow flow, Way way) {
    var order = orders(flow).getFirst();
    var offers = flow.privateChannel(Ask.class);
    var _ = flow.spawn(branch -> offerAfter(branch, 4, branch.privateChannel(Ask.class), order));
    flow.call(ASK, new Ask("prepare"));
    var _ = flow.spawn(branch -> answer(branch, new Ask("supplier"), offers));
    var winner = flow.take(offers, Duration.ofSeconds(3)).orElse(new Ask("fallback"));
    return pass(flow, flow.call(PAY, winner).text());
  }

  /** The first order sleeps less than the second, and wins. */
  @Workflow
  static String racesTwoSleeps(Flow flow, Way way) {
    var orders = orders(flow);
    var first = orders.getFirst();
    var second = orders.getLast();
    var offers = flow.privateChannel(Ask.class);
    var _ = flow.spawn(branch -> offerAfter(branch, 2, offers, first));
    var _ = flow.spawn(branch -> offerAfter(branch, 4, offers, second));
    var winner = flow.call(PAY, flow.take(offers));
    flow.call(GATE, new Ask("" + orders));
    return winner.text();
  }

  /** Audits each order, and waits an hour for an offer that has nothing to do with them. */
  @Workflow
  static String auditsOnTheSide(Flow flow, Way way) {
    var offers = flow.privateChannel(Ask.class);
    var _ = flow.forkEach(orders(flow), (branch, it) -> branch.call(PAY, new Ask("audit")));
    var supplier = flow.spawn(branch -> answer(branch, new Ask("supplier"), offers));
    var winner = flow.take(offers, HOUR).orElse(new Ask("fallback"));
    if (way.name().equals("cancel")) {
      supplier.cancel();
    }
    return pass(flow, flow.call(PAY, winner).text());
  }

  /** Checks the orders, and waits an hour for an approval that nobody cancels. */
  @Workflow
  static String awaitsApproval(Flow flow, Way way) {
    var orders = orders(flow);
    var verdict = flow.privateChannel(Ask.class);
    boolean checksFirst = way.name().equals("first");
    if (checksFirst) {
      flow.call(CHECK, new Ask("" + orders));
    }
    var _ =
        flow.spawn(
            branch -> {
              if (!checksFirst) {
                branch.forkEach(orders, (each, it) -> each.call(CHECK, new Ask(it.id()))).join();
              }
              answer(branch, new Ask("approval"), verdict);
            });
    var deed = flow.take(verdict, HOUR).isPresent() ? "ship" : "refund";
    return pass(flow, flow.call(PAY, new Ask(deed)).text());
  }

  /** Like {@link #asksInTime}, once it has taken a tuple that may be missing for a while. */
  @Workflow
  static String waitsAndAsks(Flow flow, Way way) {
    flow.take(WITHDRAWN);
    return asksInTime(flow, way);
  }

  private static void offerAfter(Flow flow, int seconds, Channel<Ask> offers, Order order) {
    flow.sleep(Duration.ofSeconds(seconds));
    flow.put(offers, new Ask(order.id()));
  }

  /** Reads the clock at one of two lines, and draws many digits before it pays. */
  @Workflow
  static String paysWithACode(Flow flow, Way way) {
    var code = new StringBuilder();
    if (orders(flow).isEmpty()) {
      code.append(flow.now());
    } else {
      code.append(flow.now().toString());
    }
    for (int i = 0; i < 16; i++) {
      code.append(flow.random(10));
    }
    return pass(flow, flow.call(PAY, new Ask(code.toString())).text());
  }

  private static String askOrSleep(Flow flow, Ask question) {
    if (question.text().equals("none")) {
      flow.sleep(HOUR);
      return "none";
    }
    return flow.call(ASK, question).text();
  }

  private static int answer(Flow flow, Ask question, Channel<Ask> answers) {
    flow.put(answers, flow.call(ASK, question));
    return 0;
  }

  private static Ask sleepAndPay(Flow flow, Order order) {
    flow.sleep(HOUR);
    return flow.call(PAY, new Ask(order.id()));
  }

  private static List<Order> orders(Flow flow) {
    return flow.readAll(OPEN).stream()
        .map(Copies::tuple)
        .sorted(Comparator.comparing(Order::id))
        .toList();
  }

  private static String pass(Flow flow, String result) {
    flow.call(GATE, new Ask(""));
    return result;
  }
}
