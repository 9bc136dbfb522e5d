package dev.fermata.testkit.rules;

import static dev.fermata.testkit.rules.Shop.APPROVALS;
import static dev.fermata.testkit.rules.Shop.A_LAMP;
import static dev.fermata.testkit.rules.Shop.INBOX;
import static dev.fermata.testkit.rules.Shop.ORDERS;
import static dev.fermata.testkit.rules.Shop.PRICE;
import static dev.fermata.testkit.rules.Shop.QUOTE;
import static dev.fermata.testkit.rules.Shop.STOCK;
import static dev.fermata.testkit.rules.Shop.TELL;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.rules.Shop.Price;
import dev.fermata.testkit.rules.Shop.Text;
import dev.fermata.testkit.rules.Shop.Unit;
import java.time.Duration;

/** Programs that ask for the time, in one way or another, after a match. */
final class Reruns {
  record State(String is) {}

  record Offer(long cents, long fromMillis) {}

  static final Channel<State> PUMP = Channels.named("states", State.class).at("pump");
  static final Channel<Offer> OFFERS = Channels.named("offers", Offer.class).at("lamp");
  static final Channel<Unit> FITTERS = STOCK.at("fitter");
  static final Duration GRACE = Duration.ofSeconds(20);

  private Reruns() {}

  @Workflow
  static long backOrder(Flow flow, Text how) {
    flow.take(A_LAMP);
    if (!how.text().equals("silently")) {
      flow.call(QUOTE, new Text("shipping"));
    }
    if (how.text().equals("sleeping")) {
      flow.sleep(GRACE);
    }
    return flow.now().toEpochMilli();
  }

  @Workflow
  static String watch(Flow flow, Text which) {
    var state = flow.read(which.text().equals("any") ? PUMP : PUMP.where(State::is, "down"));
    flow.sleep(GRACE);
    flow.put(ORDERS, new Price(0));
    return state.is();
  }

  @Workflow
  static void fit(Flow flow, Text none) {
    flow.take(A_LAMP);
    if (!flow.reserve(FITTERS, 1, GRACE).isGranted()) {
      throw flow.abort("no-fitter");
    }
    flow.call(QUOTE, new Text("fitting"));
    flow.label("fitter", "reserved");
    flow.receive(INBOX);
  }

  @Workflow
  static void notifyAndFit(Flow flow, Text text) {
    try {
      flow.call(TELL.retrying(Retry.upTo(2)), text);
    } catch (CallFailed _) {
      flow.label("notice", "failed");
    }
    flow.label("fitter", flow.reserve(FITTERS, 1, GRACE).outcome().name());
    flow.receive(INBOX);
  }

  @Workflow
  static boolean hire(Flow flow, Text none) {
    return flow.reserve(FITTERS, 1, GRACE).isGranted();
  }

  @Workflow
  static long accept(Flow flow, Text none) {
    var offer = flow.read(OFFERS);
    if (flow.now().toEpochMilli() < offer.fromMillis()) {
      throw flow.abort("not-yet-valid");
    }
    flow.call(QUOTE, new Text("shipping"));
    return offer.cents();
  }

  @Workflow
  static String poll(Flow flow, Text none) {
    var price = flow.read(PRICE);
    flow.publish(price);
    for (int look = 0; look < 6; look++) {
      flow.sleep(Duration.ofSeconds(1));
      if (flow.peek(APPROVALS).isPresent()) {
        return "approved at " + price.cents();
      }
    }
    return "no reply";
  }

  /** Its deadline is firm, so its timer is shorter in a rerun. */
  @Workflow
  static String tender(Flow flow, Text how) {
    var due = flow.now().plusSeconds(3);
    flow.read(PRICE);
    var bid = flow.fork(branch -> branch.call(QUOTE, new Text("your bid")));
    var left = Duration.between(flow.now(), due);
    boolean isOnTime;
    if (how.text().equals("sleep")) {
      var deadline = flow.spawn(branch -> branch.sleep(left));
      isOnTime = !flow.await(deadline.ended().or(bid.ended())).has(deadline.ended());
    } else {
      isOnTime = flow.await(bid.ended(), left).isPresent();
    }
    bid.join();
    return isOnTime ? "on time" : "late";
  }
}
