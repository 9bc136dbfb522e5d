package dev.fermata.testkit.rules;

import static dev.fermata.testkit.rules.Shop.APPROVALS;
import static dev.fermata.testkit.rules.Shop.INBOX;
import static dev.fermata.testkit.rules.Shop.ORDERS;
import static dev.fermata.testkit.rules.Shop.PRICE;
import static dev.fermata.testkit.rules.Shop.PRICES;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.rules.Shop.Price;
import dev.fermata.testkit.rules.Shop.Text;
import java.util.ArrayList;
import java.util.List;

/** Programs that ask for an approval without naming what they have read. */
final class Accepted {
  record Line(String about, long cents) {}

  record Bill(List<Line> lines) {}

  static final Channel<Price> BUDGET = Channels.named("budgets", Price.class).asStock().at("lab");
  static final Operation<Price, Text> PAY =
      Operation.<Price, Text>of("bank", "pay", Text.class).keyed();
  static final String ABOUT = "A brass lamp with a green shade. ".repeat(10);

  private Accepted() {}

  /** Its input is the number of its lines. */
  @Workflow
  static Bill bill(Flow flow, Text count) {
    var lines = new ArrayList<Line>();
    for (int i = 0; i < Integer.parseInt(count.text()); i++) {
      lines.add(new Line(ABOUT, flow.read(PRICES.at("line " + i)).cents()));
    }
    ask(flow);
    return new Bill(lines);
  }

  @Workflow
  static long supplied(Flow flow, Text none) {
    var price = flow.read(PRICES.at(flow.read(APPROVALS).text()));
    ask(flow);
    return price.cents();
  }

  @Workflow
  static void order(Flow flow, Text effect) {
    var price = flow.read(PRICE);
    ask(flow);
    switch (effect.text()) {
      case "call" -> flow.callAfterCommit(PAY, price);
      case "key" -> flow.callAfterCommit(PAY.keyedBy(_ -> price.cents()), new Price(0));
      case "child" -> flow.startAfterCommit("ship", price);
      case "id" -> flow.startAfterCommit("for-" + price.cents(), "ship", new Price(0));
      case "debit" -> flow.put(BUDGET, new Price(flow.take(BUDGET).cents() - price.cents()));
      default -> flow.put(ORDERS, price);
    }
  }

  @Workflow
  static void ship(Flow flow, Price price) {}

  private static void ask(Flow flow) {
    flow.label("status", "asking");
    flow.receive(INBOX);
  }
}
