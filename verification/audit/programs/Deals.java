package audit;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Workflows that are approved while prices change, amend reservations, search bids and migrate. */
public final class Deals {
  static final int VERSION = 0;

  public record Job(String key, String mode) {}

  public record Ask(String what, String text) {}

  public record Told(String text) {}

  public record Price(int cents, String note) {}

  public record Order(int cents, int budget, long approvedAt) {}

  public record Step(String what, int amount) {}

  public record Done(boolean granted, long amount) {}

  public record Bid(String ref, int cents) {}

  public record Unit() {}

  static final Channels<Price> PRICES = Channels.named("prices", Price.class);
  static final Channels<Price> BUDGETS = Channels.named("budgets", Price.class);
  static final Channels<Order> ORDERS = Channels.named("orders", Order.class);
  static final Channels<Unit> GOODS = Channels.named("goods", Unit.class).asStock();
  static final Channels<Bid> BIDS = Channels.named("bids", Bid.class);
  static final Channels<Unit> RECEIPTS = Channels.named("receipts", Unit.class);
  static final Mailbox<Step, Done> STEPS = Mailbox.of("steps", Step.class, Done.class);
  static final Operation<Ask, Told> MAIL = Operation.of("desk", "mail", Told.class).keyed();

  /** Its mail shows the budget that it has peeked at, and in one mode the price too. */
  @Workflow
  public static Order approves(Flow flow, Job job) {
    var prices = PRICES.at(job.key());
    int cents = (job.mode().equals("peeks") ? flow.peek(prices).get() : flow.read(prices)).cents();
    if (cents > 5000) {
      throw flow.abort("too-dear");
    }
    int budget = flow.peek(BUDGETS.at("a")).get().cents();
    flow.call(MAIL, new Ask("mail", budget + (job.mode().equals("shows") ? " " + cents : "")));
    var approval = flow.receive(STEPS);
    var order = new Order(cents, budget, approval.receivedAt().toEpochMilli());
    flow.reply(approval, new Done(true, order.approvedAt()));
    flow.receive(STEPS);
    flow.put(ORDERS.at(job.key()), order);
    return order;
  }

  /** Reserves four copies, and changes that reservation as it is told. */
  @Workflow
  public static long holds(Flow flow, Job job) {
    var time = Duration.ofMillis(Integer.parseInt(job.mode()));
    var goods = flow.reserve(GOODS.at(job.key()), 4, time);
    while (true) {
      var message = flow.receive(STEPS);
      var step = message.body();
      if (step.what().equals("end")) {
        return goods.tuples().getFirst().count();
      }
      var changed =
          step.what().equals("resize")
              ? flow.resize(goods, step.amount())
              : flow.renew(goods, Duration.ofMillis(step.amount()));
      if (changed.isGranted()) {
        goods = changed;
      }
      flow.reply(message, new Done(changed.isGranted(), goods.tuples().getFirst().count()));
    }
  }

  /** Takes the cheapest bid of a lot, and names the three cheapest. */
  @Workflow
  public static List<String> awards(Flow flow, Job job) {
    var cheapest = flow.readFirst(BIDS.at(job.key()).ascending(Bid::cents), 3);
    flow.take(BIDS.at(job.key()).exactly(cheapest.getFirst().tuple()));
    var refs = new ArrayList<String>();
    for (var bid : cheapest) {
      refs.add(bid.tuple().ref());
    }
    return refs;
  }

  @Workflow(readOnly = true)
  public static List<String> surveys(Flow flow, Job job) {
    var refs = new ArrayList<String>();
    for (var bid : flow.readFirst(BIDS.everyKey().ascending(Bid::cents), 5)) {
      refs.add(bid.tuple().ref());
    }
    return refs;
  }

  @Workflow
  public static List<String> glances(Flow flow, Job job) {
    var refs = new ArrayList<String>();
    for (var bid : flow.peekFirst(BIDS.everyKey().ascending(Bid::cents), 5)) {
      refs.add(bid.tuple().ref());
    }
    flow.put(RECEIPTS.at(flow.id()), new Unit());
    return refs;
  }

  /** Says on which version it ended, and whether that version's patch came before its reply. */
  @Workflow
  public static String moves(Flow flow, Job job) {
    boolean isPatched = VERSION > 0 && flow.patched("screening");
    if (isPatched) {
      flow.call(MAIL, new Ask("screen", ""));
    }
    flow.reply(flow.receive(STEPS), new Done(true, 0));
    flow.receive(STEPS);
    return VERSION + " " + isPatched;
  }

  /** Keeps its lane busy, and leaves one receipt each time that it runs. */
  @Workflow
  public static long toils(Flow flow, Job job) {
    long noise = 1;
    for (int turn = 0; turn < 3_000_000; turn++) {
      noise = noise * 48271 % 2147483647;
    }
    flow.put(RECEIPTS.at(flow.id()), new Unit());
    return noise;
  }
}
