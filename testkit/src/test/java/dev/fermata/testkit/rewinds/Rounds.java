package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Orders.ASK;
import static dev.fermata.testkit.rewinds.Orders.GATE;
import static dev.fermata.testkit.rewinds.Orders.HOUR;
import static dev.fermata.testkit.rewinds.Orders.OPEN;
import static dev.fermata.testkit.rewinds.Orders.PAY;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.rewinds.Orders.Ask;
import dev.fermata.testkit.rewinds.Orders.Order;
import dev.fermata.testkit.rewinds.Orders.Way;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Programs that sleep an hour for each order, in loops of several shapes. */
final class Rounds {
  private Rounds() {}

  @Workflow
  static void paysEach(Flow flow, Way way) {
    var orders = orders(flow);
    switch (way.name()) {
      case "map" -> {
        for (var entry : orders.entrySet()) {
          sleepAndPay(flow, entry.getValue());
        }
      }
      case "queue" -> {
        for (var order : new ArrayDeque<>(orders.values())) {
          sleepAndPay(flow, order);
        }
      }
      default -> {
        for (var order : new ArrayList<>(orders.values())) {
          pay(flow, order, way);
        }
      }
    }
    flow.call(GATE, new Ask(""));
  }

  private static void pay(Flow flow, Order order, Way way) {
    switch (way.name()) {
      case "fork" -> flow.fork(branch -> sleepAndPay(branch, order)).join();
      case "spawn" -> flow.spawn(branch -> pay(branch, order, new Way(way + " again")));
      case "nested" -> {
        for (var _ : List.of("early", "late")) {
          flow.sleep(HOUR.dividedBy(2));
        }
        flow.call(PAY, new Ask(order.id()));
      }
      case "clock" -> {
        var _ = flow.now();
        sleepAndPay(flow, order);
      }
      default -> sleepAndPay(flow, order);
    }
  }

  /** A fallback beats an offer that nobody cancels, either within the loop or after it. */
  @Workflow
  static void races(Flow flow, Way way) {
    for (var order : orders(flow).values()) {
      if (way.name().equals("within")) {
        race(flow, order.id());
      } else {
        flow.sleep(HOUR);
      }
    }
    if (way.name().equals("after")) {
      race(flow, "all");
    }
    flow.call(GATE, new Ask(""));
  }

  private static void race(Flow flow, String id) {
    var offers = flow.privateChannel(Ask.class);
    var _ = flow.spawn(branch -> branch.put(offers, branch.call(ASK, new Ask(""))));
    var _ =
        flow.spawn(
            branch -> {
              branch.sleep(HOUR);
              branch.put(offers, new Ask(id.isEmpty() ? "" : "fallback"));
            });
    flow.call(PAY, flow.take(offers));
  }

  private static Ask sleepAndPay(Flow flow, Order order) {
    flow.sleep(HOUR);
    return flow.call(PAY, new Ask(order.id()));
  }

  private static TreeMap<String, Order> orders(Flow flow) {
    var orders = new TreeMap<String, Order>();
    for (var copies : flow.readAll(OPEN)) {
      orders.put(copies.tuple().id(), copies.tuple());
    }
    return orders;
  }
}
