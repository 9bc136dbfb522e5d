package dev.fermata.testkit.rules;

import static dev.fermata.testkit.rules.Shop.APPROVALS;
import static dev.fermata.testkit.rules.Shop.A_LAMP;
import static dev.fermata.testkit.rules.Shop.INBOX;
import static dev.fermata.testkit.rules.Shop.LAMPS;
import static dev.fermata.testkit.rules.Shop.ORDERS;
import static dev.fermata.testkit.rules.Shop.PRICE;
import static dev.fermata.testkit.rules.Shop.QUOTE;
import static dev.fermata.testkit.rules.Shop.TELL;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.rules.Shop.Price;
import dev.fermata.testkit.rules.Shop.Text;
import java.time.Duration;

/** Programs that tell the outside something, some time after a match. */
final class Outputs {
  static final Operation<Text, Text> VOTE =
      Operation.<Text, Text>of("bank", "vote", Text.class).prepares();

  private Outputs() {}

  /** Is silent for a while between its match and its output. */
  @Workflow
  static void book(Flow flow, Text output) {
    if (flow.tryTake(LAMPS).isEmpty()) {
      throw flow.abort("sold-out");
    }
    flow.call(QUOTE, new Text("shipping"));
    var message = flow.receive(INBOX);
    switch (output.text()) {
      case "call" -> flow.call(TELL, new Text("charge"));
      case "label" -> flow.label("status", "booked");
      case "progress" -> flow.publish(new Text("booked"));
      default -> flow.reply(message, new Text("booked"));
    }
    flow.sleep(Duration.ofSeconds(5));
  }

  @Workflow
  static void watch(Flow flow, Text none) {
    flow.read(PRICE);
    flow.label("status", "watching");
    flow.sleep(Duration.ofSeconds(8));
    flow.call(TELL, new Text("dead"));
  }

  @Workflow
  static long order(Flow flow, Text how) {
    var budget = flow.read(PRICE);
    if (budget.cents() < 900) {
      flow.label("status", "refused");
      throw flow.abort("over-budget");
    }
    flow.label("status", "waiting");
    flow.receive(INBOX);
    flow.put(ORDERS, new Price(900));
    if (how.text().equals("by vote")) {
      flow.atCommit(VOTE, new Text("pay"));
    }
    flow.label("status", "ordered");
    return budget.cents() - 900;
  }

  @Workflow
  static void buy(Flow flow, Text none) {
    flow.take(A_LAMP);
    flow.label("status", "found");
  }

  @Workflow
  static long show(Flow flow, Text none) {
    var price = flow.read(PRICE);
    flow.label("please-approve", Long.toString(price.cents()));
    flow.await(APPROVALS.take().and(LAMPS.take()));
    flow.put(ORDERS, price);
    return price.cents();
  }
}
