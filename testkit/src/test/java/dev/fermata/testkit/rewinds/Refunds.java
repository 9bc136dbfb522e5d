package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Orders.ASK;
import static dev.fermata.testkit.rewinds.Orders.CHECK;
import static dev.fermata.testkit.rewinds.Orders.GATE;
import static dev.fermata.testkit.rewinds.Orders.HOUR;
import static dev.fermata.testkit.rewinds.Orders.PAY;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.rewinds.Orders.Ask;
import java.util.ArrayList;
import java.util.List;

/** Programs whose timers depend on an order's lines, and race calls that nobody cancels. */
final class Refunds {
  static final Channel<Ask> LINES = Channels.named("lines", Ask.class).at("");
  static final Channel<Ask> UNDECIDED = Channels.named("undecided", Ask.class).asStock().at("");
  static final Ask SHIP = new Ask("ship");
  static final Ask REFUND = new Ask("refund");

  private Refunds() {}

  /** Whichever branch takes a shared tuple decides. */
  @Workflow
  static void racesForATuple(Flow flow, Ask order) {
    var lines = lines(flow);
    var approval =
        flow.fork(
            branch -> {
              branch.call(ASK, order);
              return decide(branch, SHIP);
            });
    sleepForEach(flow, lines);
    decide(flow, REFUND);
    approval.join();
    flow.call(GATE, order);
  }

  /** Asks which branch was first only when both have ended. */
  @Workflow
  static void looksLater(Flow flow, Ask order) {
    var lines = lines(flow);
    var deeds =
        flow.forkEach(
            List.of(REFUND, SHIP),
            (branch, deed) -> {
              if (deed.equals(SHIP)) {
                branch.call(ASK, order);
              } else {
                sleepForEach(branch, lines);
              }
              return deed;
            });
    flow.sleep(HOUR.multipliedBy(6));
    flow.call(PAY, deeds.first(1).getFirst());
    flow.call(GATE, order);
  }

  /** Refunds an hour after a check, which has an hour for each line. */
  @Workflow
  static void sleepsAfterATimeout(Flow flow, Ask order) {
    int hours = lines(flow).size();
    var deeds = flow.privateChannel(Ask.class);
    var _ =
        flow.spawn(
            branch -> {
              branch.call(ASK, order);
              branch.put(deeds, SHIP);
            });
    var _ =
        flow.spawn(
            branch -> {
              check(branch, order, hours);
              branch.sleep(HOUR);
              branch.put(deeds, REFUND);
            });
    flow.call(PAY, flow.take(deeds));
    flow.call(GATE, order);
  }

  /** Waits three hours for the first line to be checked. Each check has an hour for each line. */
  @Workflow
  static String awaitsTheFirstCheck(Flow flow, Ask order) {
    var lines = lines(flow);
    var checked = flow.privateChannel(Ask.class);
    var _ =
        flow.forkEach(
            lines,
            (branch, line) -> {
              if (check(branch, line, lines.size())) {
                branch.put(checked, line);
              }
              return line;
            });
    var first = flow.take(checked, HOUR.multipliedBy(3)).map(Ask::text).orElse("none");
    flow.call(GATE, order);
    return first;
  }

  private static boolean check(Flow flow, Ask what, int hours) {
    try {
      flow.call(CHECK.within(HOUR.multipliedBy(hours)), what);
      return true;
    } catch (CallFailed _) {
      return false;
    }
  }

  private static Ask decide(Flow flow, Ask deed) {
    return flow.tryTake(UNDECIDED).isPresent() ? flow.call(PAY, deed) : deed;
  }

  private static void sleepForEach(Flow flow, List<Ask> lines) {
    for (var _ : lines) {
      flow.sleep(HOUR);
    }
  }

  private static List<Ask> lines(Flow flow) {
    var lines = new ArrayList<Ask>();
    for (var copies : flow.readAll(LINES)) {
      lines.add(copies.tuple());
    }
    return lines;
  }
}
