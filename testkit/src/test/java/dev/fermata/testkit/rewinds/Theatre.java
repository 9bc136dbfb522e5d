package dev.fermata.testkit.rewinds;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** Programs whose forks, timers and races depend on what they match. Each ends at a gate. */
final class Theatre {
  record Show(String variant) {}

  record Item(int number) {}

  record Leg(String name, Item seat) {}

  record Ask(String text) {}

  static final Channels<Item> ITEMS = Channels.named("items", Item.class);
  static final Channel<Item> SEATS = ITEMS.at("seats");
  static final Channel<Item> LIST = Channels.named("list", Item.class).asStock().at("");
  static final Channel<Item> FIRST = ITEMS.at("first");
  static final Channel<Item> SECOND = ITEMS.at("second");
  static final Operation<Ask, Ask> PAY = Operation.of("bank", "pay", Ask.class);
  static final Operation<Ask, Ask> QUOTE = Operation.of("shop", "quote", Ask.class).question();
  static final Operation<Ask, Ask> AGENCY = Operation.of("agency", "find", Ask.class).keyed();
  static final Operation<Ask, Ask> REMIND = Operation.of("agency", "remind", Ask.class).question();
  static final Operation<Ask, Ask> GATE = Operation.of("gate", "pass", Ask.class).question();
  static final Duration HOUR = Duration.ofHours(1);

  /** The payments of a workflow with this id hold a random number and the time. */
  static final String STAMPED = "stamped";

  private Theatre() {}

  @Workflow
  static String quotesThenPays(Flow flow, Show show) {
    for (var supplier : list(flow)) {
      var _ = flow.fork(branch -> branch.call(QUOTE, new Ask("from " + supplier.number())));
    }
    var paid = flow.fork(branch -> branch.fork(inner -> pay(inner, "all")).join());
    return pass(flow, paid.join());
  }

  @Workflow
  static String paysEach(Flow flow, Show show) {
    if (show.variant().equals("forkEach")) {
      flow.forkEach(list(flow), (branch, item) -> pay(branch, "" + item.number())).join();
    } else {
      var forks = new ArrayList<Fork<String>>();
      for (var item : list(flow)) {
        forks.add(flow.fork(branch -> pay(branch, "" + item.number())));
      }
      for (var fork : forks) {
        fork.join();
      }
    }
    return pass(flow, "");
  }

  /** Its forks are given the seat, but their requests do not depend on that. */
  @Workflow
  static String capturesTheSeat(Flow flow, Show show) {
    var seat = flow.take(SEATS);
    var _ = flow.fork(branch -> pay(branch, "fee") + seat);
    for (var what : seat.number() == 1 ? List.of("a", "b") : List.of("b", "a")) {
      var _ = flow.fork(branch -> pay(branch, what) + seat);
    }
    var legs = List.of(new Leg("out", seat), new Leg("back", seat));
    flow.forkEach(legs, (branch, leg) -> pay(branch, leg.name())).join();
    return pass(flow, "");
  }

  /** Each branch asks the same, and then pays its own item with the answer. */
  @Workflow
  static String numbersEach(Flow flow, Show show) {
    flow.forkEach(
            list(flow),
            (branch, item) ->
                branch.call(PAY, new Ask(item.number() + branch.call(QUOTE, new Ask("id")).text())))
        .join();
    return pass(flow, "");
  }

  /** The call moves from the root into a branch. */
  @Workflow
  static String paysElsewhere(Flow flow, Show show) {
    var charge = new Ask("charge");
    var paid =
        flow.take(SEATS).number() == 1
            ? flow.call(PAY, charge)
            : flow.fork(branch -> branch.call(PAY, charge)).join();
    return pass(flow, paid.text());
  }

  @Workflow
  static String drawsMore(Flow flow, Show show) {
    if (flow.take(SEATS).number() == 2) {
      var _ = flow.now();
      var _ = reference(flow);
    }
    return pass(flow, pay(flow, "seat"));
  }

  /** Waits for an hour, and then pays for its seat. */
  @Workflow
  static String waits(Flow flow, Show show) {
    int seat = flow.take(SEATS).number();
    switch (show.variant()) {
      case "afterANewCall" -> {
        flow.fork(branch -> branch.call(QUOTE, new Ask("seat " + seat))).join();
        flow.sleep(HOUR);
      }
      case "forAnotherTuple" -> flow.take(ITEMS.at("approval " + seat), HOUR);
      case "atAnotherLine" -> {
        if (seat == 1) {
          rest(flow);
        } else {
          rest(flow);
        }
      }
      case "forAnotherItem" ->
          flow.forkEach(List.of(new Leg("out", new Item(seat))), (branch, _) -> rest(branch))
              .join();
      default -> {
        flow.call(QUOTE, new Ask("any seat"));
        flow.sleep(HOUR);
      }
    }
    flow.call(PAY, new Ask("seat " + seat));
    return pass(flow, "");
  }

  @Workflow
  static String waitsForASeat(Flow flow, Show show) {
    return pass(flow, flow.take(SEATS, HOUR).map(seat -> "seat " + seat.number()).orElse("none"));
  }

  @Workflow
  static String seatOrAgency(Flow flow, Show show) {
    var kind = show.variant().endsWith("question") ? AGENCY.question() : AGENCY;
    var agency = show.variant().startsWith("announced") ? kind.onCancel("drop") : kind;
    var racers =
        flow.forkEach(
            List.of(true, false),
            (branch, own) ->
                own
                    ? "seat " + branch.take(SEATS).number()
                    : branch.call(agency, new Ask("seat")).text());
    return pass(flow, racers.first(1).getFirst());
  }

  /** Races two takes and a timer, and tells the bank who has won. */
  @Workflow
  static String races(Flow flow, Show show) {
    flow.take(SEATS);
    var racers =
        flow.forkEach(
            List.of("first", "second", "timer"),
            (branch, name) -> {
              if (name.equals("timer")) {
                branch.sleep(HOUR);
              } else {
                branch.take(ITEMS.at(name));
              }
              return name;
            });
    return pass(flow, flow.call(PAY, new Ask(racers.first(1).getFirst())).text());
  }

  /** Each branch makes a call that changes with the list, and then asks what all the others ask. */
  @Workflow
  static String announcesThenNumbers(Flow flow, Show show) {
    var items = list(flow);
    flow.forkEach(
            items,
            (branch, item) -> {
              branch.call(QUOTE, new Ask(item + " of " + items.size()));
              return branch.call(PAY, new Ask(item + branch.call(QUOTE, new Ask("id")).text()));
            })
        .join();
    return pass(flow, "");
  }

  @Workflow
  static String paysOddItems(Flow flow, Show show) {
    var items = list(flow);
    switch (show.variant()) {
      case "maps" ->
          flow.forkEach(
                  items.stream().map(item -> Map.of("item", item)).toList(),
                  (branch, map) -> pay(branch, "" + map.get("item")))
              .join();
      case "uris" ->
          payEach(flow, items.stream().map(it -> URI.create("/" + it.number())).toList());
      case "currencies" -> {
        var codes = List.of("CHF", "EUR", "GBP", "USD");
        payEach(
            flow, items.stream().map(it -> Currency.getInstance(codes.get(it.number()))).toList());
      }
      case "optionals" ->
          payEach(flow, items.stream().map(it -> OptionalInt.of(it.number())).toList());
      case "equalHashes" -> {
        var names = List.of("", "AaAa", "AaBB", "BBAa");
        flow.forkEach(items.stream().map(it -> names.get(it.number())).toList(), Theatre::pay)
            .join();
      }
      default ->
          flow.forkEach(
                  List.of(items, List.<Item>of()),
                  (outer, group) ->
                      outer.forkEach(group, (inner, it) -> pay(inner, "" + it)).join())
              .join();
    }
    return pass(flow, "");
  }

  @Workflow
  static String asksThenPaysEach(Flow flow, Show show) {
    var items = list(flow);
    flow.call(AGENCY.question(), new Ask("" + items));
    flow.forkEach(items, (branch, item) -> pay(branch, "" + item)).join();
    return pass(flow, "");
  }

  /** Races a timer against a call or a take, after a call that changes with the seat. */
  @Workflow
  static String racesAfterACall(Flow flow, Show show) {
    flow.call(QUOTE, new Ask("" + flow.take(SEATS)));
    var racers =
        flow.forkEach(
            List.of(show.variant(), "timer"),
            (branch, name) -> {
              switch (name) {
                case "timer" -> branch.sleep(HOUR);
                case "take" -> branch.take(FIRST);
                default -> branch.call(AGENCY, new Ask("approve"));
              }
              return name;
            });
    return pass(flow, flow.call(PAY, new Ask(racers.first(1).getFirst())).text());
  }

  /** Races an agency or a take against a branch that first makes a call with the seat. */
  @Workflow
  static String racesABusyWinner(Flow flow, Show show) {
    var seat = new Ask("" + flow.take(SEATS));
    var reminded = flow.privateChannel(Ask.class);
    var helper =
        flow.spawn(
            branch -> {
              if (show.variant().equals("helper")) {
                branch.put(reminded, branch.call(REMIND, seat));
                rest(branch);
                rest(branch);
              }
            });
    var racers =
        flow.forkEach(
            List.of("loser", "winner"),
            (branch, name) -> {
              if (name.equals("winner")) {
                var _ =
                    show.variant().equals("helper")
                        ? branch.take(reminded)
                        : branch.call(REMIND, seat);
                switch (show.variant()) {
                  case "call" -> branch.call(REMIND, new Ask("again"));
                  case "take" -> branch.take(SECOND);
                  case "child" -> branch.fork(Theatre::rest).join();
                  case "nothing" -> {}
                  default -> rest(branch);
                }
              } else if (show.variant().equals("against a take")) {
                branch.take(FIRST);
              } else {
                branch.call(AGENCY, new Ask("approve"));
              }
              return name;
            });
    var winner = racers.first(1).getFirst();
    helper.cancel();
    return pass(flow, flow.call(PAY, new Ask(winner)).text());
  }

  /** The loser gets to its wait first, since the winner reads a lot. */
  @Workflow
  static String racesAReader(Flow flow, Show show) {
    flow.take(SEATS);
    var racers =
        flow.forkEach(
            List.of("loser", "winner"),
            (branch, name) -> {
              for (int i = name.equals("winner") ? 100 : 0; i > 0; i--) {
                branch.count(LIST);
              }
              if (name.equals("winner")) {
                branch.call(QUOTE, new Ask(""));
              } else if (show.variant().equals("take")) {
                branch.take(FIRST);
              } else {
                branch.call(AGENCY, new Ask("approve"));
              }
              return name;
            });
    return pass(flow, flow.call(PAY, new Ask(racers.first(1).getFirst())).text());
  }

  /** Races a call against a timeout, with a private channel. */
  @Workflow
  static String racesItsOwnFork(Flow flow, Show show) {
    var seat = new Ask("" + flow.take(SEATS));
    var approvals = flow.privateChannel(Ask.class);
    var asking = flow.spawn(branch -> branch.put(approvals, branch.call(AGENCY, new Ask("ok?"))));
    flow.call(REMIND, seat);
    var winner = flow.take(approvals, HOUR).isPresent() ? "loser" : "winner";
    asking.cancel();
    return pass(flow, flow.call(PAY, new Ask(winner)).text());
  }

  private static void payEach(Flow flow, List<?> items) {
    flow.forkEach(items, (branch, item) -> pay(branch, "" + item)).join();
  }

  private static String rest(Flow flow) {
    flow.sleep(HOUR);
    return "";
  }

  private static long reference(Flow flow) {
    return flow.random(1L << 60);
  }

  private static List<Item> list(Flow flow) {
    var items = new ArrayList<Item>();
    flow.readAll(LIST).forEach(copies -> items.add(copies.tuple()));
    items.sort(Comparator.comparingInt(Item::number));
    return items;
  }

  private static String pay(Flow flow, String what) {
    var stamp = flow.id().equals(STAMPED) ? " " + reference(flow) + " " + flow.now() : "";
    return flow.call(PAY, new Ask(what + stamp)).text();
  }

  private static String pass(Flow flow, String result) {
    flow.call(GATE, new Ask(""));
    return result;
  }
}
