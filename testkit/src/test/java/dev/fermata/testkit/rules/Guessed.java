package dev.fermata.testkit.rules;

import static dev.fermata.testkit.rules.Shop.APPROVALS;
import static dev.fermata.testkit.rules.Shop.A_LAMP;
import static dev.fermata.testkit.rules.Shop.INBOX;
import static dev.fermata.testkit.rules.Shop.ORDERS;
import static dev.fermata.testkit.rules.Shop.TELL;
import static dev.fermata.testkit.rules.Shop.UNIT;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.rules.Shop.Price;
import dev.fermata.testkit.rules.Shop.Text;
import dev.fermata.testkit.rules.Shop.Unit;
import java.time.Duration;

/** Programs whose takes a worker may guess. */
final class Guessed {
  /** Not declared as stock, and so guessed only before the first output. */
  static final Channel<Unit> GOODS = Channels.named("goods", Unit.class).at("lamp");

  private Guessed() {}

  @Workflow
  static long buy(Flow flow, Text reply) {
    boolean isInStock = flow.tryRead(A_LAMP).isPresent();
    flow.call(TELL, new Text("please approve"));
    switch (reply.text()) {
      case "message" -> flow.receive(INBOX);
      case "tuple" -> flow.take(APPROVALS);
      default -> {}
    }
    if (isInStock) {
      flow.take(A_LAMP);
    }
    var price = new Price(isInStock ? 900 : 90_000);
    flow.put(ORDERS, price);
    return price.cents();
  }

  @Workflow
  static String backOrder(Flow flow, Text rival) {
    var lamp = GOODS.exactly(UNIT).take();
    if (rival.text().equals("message")) {
      return flow.await(INBOX.next().or(lamp)).has(INBOX.next()) ? "cancelled" : "bought";
    }
    var buying = flow.spawn(branch -> branch.await(lamp));
    var other = flow.spawn(branch -> branch.sleep(Duration.ofSeconds(3)));
    boolean isLate = flow.await(other.ended().or(buying.ended())).has(other.ended());
    buying.cancel();
    other.cancel();
    return isLate ? "cancelled" : "bought";
  }
}
