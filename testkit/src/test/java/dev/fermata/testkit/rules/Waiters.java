package dev.fermata.testkit.rules;

import static dev.fermata.testkit.rules.Shop.APPROVALS;
import static dev.fermata.testkit.rules.Shop.INBOX;
import static dev.fermata.testkit.rules.Shop.PRICES;
import static dev.fermata.testkit.rules.Shop.TELL;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.rules.Shop.Text;
import java.time.Duration;

/** Programs that wait for a tuple after a review. */
final class Waiters {
  record Truck(String name, boolean cooled) {}

  static final Channel<Truck> TRUCKS = Channels.named("trucks", Truck.class).asStock().at("depot");
  static final Channel<Text> PREFERRED = Channels.named("preferred", Text.class).at("lamp");

  private Waiters() {}

  @Workflow
  static String deliver(Flow flow, Text none) {
    var dry = flow.take(TRUCKS);
    flow.label("status", "needs a cooled truck");
    return dry.name() + flow.take(TRUCKS.where(Truck::cooled, true)).name();
  }

  @Workflow
  static long order(Flow flow, Text none) {
    var price = flow.read(PRICES.at(flow.read(PREFERRED).text()));
    flow.call(TELL, new Text("please approve " + price.cents()));
    return price.cents();
  }

  @Workflow
  static boolean expire(Flow flow, Text input) {
    var reply = input.text().equals("tuple") ? APPROVALS.take() : INBOX.next();
    boolean isTimely = flow.await(reply, Duration.ofSeconds(4)).isPresent();
    if (!isTimely) {
      flow.call(TELL, new Text("too late"));
    }
    return isTimely;
  }
}
