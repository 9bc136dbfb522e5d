package dev.fermata.testkit.calls;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Http;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Workflows whose services take part in their commits. */
final class Cards {
  record Charge(long cents) {}

  record Yes() {}

  record Hold(String id) {}

  record Order(String id, String how) {}

  record Routed(
      String card,
      @Http.Query String region,
      @Http.Header("X-Merchant") String merchant,
      @Http.Header("X-Idempotency-Key") String key,
      @Http.Header("Content-Type") String type,
      long cents) {}

  static final Channel<Charge> PRICE = Channels.named("price", Charge.class).at("cello");
  static final Channel<Charge> SALES = Channels.named("sales", Charge.class).at("cello");
  static final Channel<Charge> GO = Channels.named("go", Charge.class).at("all");

  static final Operation<Charge, Hold> AUTHORIZE =
      Operation.of("bank", "authorize", Hold.class)
          .prepares("capture", "void")
          .within(Duration.ofMinutes(5));
  static final Operation<Order, Yes> HOLD =
      Operation.of("bank", "authorize", Yes.class).prepares("capture", "void");
  static final Operation<Hold, Hold> TELL = Operation.of("shop", "tell", Hold.class).question();
  static final Operation<Charge, Hold> POST = Operation.of("ledger", "post", Hold.class).prepares();
  static final Operation<Charge, Hold> FILE = Operation.of("audit", "file", Hold.class).prepares();

  private Cards() {}

  /** Only the hundreds of the price reach the bank. */
  @Workflow
  public static String buy(Flow flow, Charge limit) {
    long cents = flow.read(PRICE).cents() / 100 * 100;
    String hold;
    try {
      hold = flow.call(AUTHORIZE, new Charge(cents)).id();
    } catch (CallFailed e) {
      hold = e.kind().name();
    }
    flow.sleep(Duration.ofHours(1));
    if (cents > limit.cents()) {
      throw flow.abort("too-dear");
    }
    flow.put(SALES, new Charge(cents));
    return hold;
  }

  @Workflow
  public static void hold(Flow flow, Order order) {
    flow.call(HOLD, order);
    flow.sleep(Duration.ofMinutes(1));
    flow.put(SALES, new Charge(1));
  }

  @Workflow
  public static void pester(Flow flow, Order order) {
    while (true) {
      flow.forkEach(Collections.nCopies(500, order), (branch, it) -> branch.call(HOLD, it))
          .first(1);
    }
  }

  @Workflow
  public static String race(Flow flow, Charge unused) {
    var holds =
        flow.forkEach(List.of(1, 2), (branch, cents) -> branch.call(AUTHORIZE, new Charge(cents)));
    var first = holds.first(1).getFirst();
    flow.sleep(Duration.ofHours(1));
    return first.id();
  }

  /** Drops its authorization if the item turns out to be free. */
  @Workflow
  public static String waver(Flow flow, Charge charge) {
    var hold = flow.fork(branch -> branch.call(AUTHORIZE, charge));
    flow.sleep(Duration.ofMinutes(1));
    if (flow.read(PRICE).cents() > 0) {
      return flow.call(TELL, hold.join()).id();
    }
    hold.cancel();
    flow.sleep(Duration.ofHours(1));
    return "free";
  }

  /** Waits for a go if the price is above the limit. */
  @Workflow
  public static void book(Flow flow, Charge limit) {
    var price = flow.read(PRICE);
    flow.atCommit(POST, limit);
    flow.spawn(branch -> branch.atCommit(FILE, price));
    if (price.cents() > limit.cents()) {
      flow.take(GO);
    }
    flow.put(SALES, price);
  }

  @Workflow
  public static void debit(Flow flow, Order order) {
    flow.atCommit(HOLD, order);
    flow.put(SALES, new Charge(1));
  }

  @Workflow
  public static void debitLater(Flow flow, Order order) {
    flow.sleep(Duration.ofSeconds(30));
    debit(flow, order);
  }

  @Workflow
  public static void delegateDebitLater(Flow flow, Order order) {
    flow.sleep(Duration.ofSeconds(30));
    payBack(flow, order);
    flow.startAfterCommit("debit", order);
  }

  @Workflow
  public static void debitAndPost(Flow flow, Order order) {
    flow.atCommit(HOLD, order);
    flow.atCommit(POST, new Charge(1));
  }

  @Workflow
  public static void hurry(Flow flow, Order order) {
    flow.atCommit(HOLD.within(Duration.ofSeconds(30)), order);
  }

  @Workflow
  public static void payBack(Flow flow, Order order) {
    flow.callAfterCommit(Operation.of("bank", "refund", Yes.class), order);
  }

  @Workflow
  public static void route(Flow flow, Order order) {
    flow.call(
        Operation.of("bank", "cards/{card}/holds", Yes.class).prepares("capture", "void"),
        new Routed("c 1", "eu", "north", order.id(), "application/x-www-form-urlencoded", 5));
  }

  @Workflow
  public static void misuse(Flow flow, Charge how) {
    switch ((int) how.cents()) {
      case 0 -> flow.atCommit(TELL, new Hold(""));
      case 1 -> flow.callAfterCommit(POST, how);
      case 2 -> flow.call(POST.keyedBy(Charge::cents), how);
      case 3 -> flow.call(POST.prepares("{id}/yes", "no"), how);
      default -> {
        flow.atCommit(POST, how);
        flow.spawn(branch -> branch.atCommit(POST, new Charge(1)));
      }
    }
  }
}
