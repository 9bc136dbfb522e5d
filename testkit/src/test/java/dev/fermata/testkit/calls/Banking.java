package dev.fermata.testkit.calls;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Workflows that make one payment, in the way that their input names. */
public final class Banking {
  public record Order(String id, String how) {}

  public record Paid(String ref) {
    public Paid {
      if (ref.isBlank()) {
        throw new IllegalArgumentException("a ref is never blank");
      }
    }
  }

  private static final Operation<Order, Paid> ONCE = Operation.of("bank", "pay", Paid.class);
  private static final Operation<Order, Paid> KEYED = ONCE.keyed();
  private static final Operation<Order, Paid> BY_ORDER =
      Operation.of("bank", "pay", Paid.class).keyedBy(Order::id).within(Duration.ofHours(1));
  private static final Operation<Order, Paid> REFUND =
      Operation.of("bank", "refund", Paid.class).keyedBy(Order::id);

  private static final Channels<Order> STOPS = Channels.named("stops", Order.class);

  private Banking() {}

  @Workflow
  public static String pay(Flow flow, Order order) {
    var operation = operation(order);
    flow.sleep(Duration.ofMillis(1)); // So that a checkpoint holds the operation.
    try {
      return flow.call(operation, order).ref();
    } catch (CallFailed e) {
      flow.sleep(Duration.ofMillis(1)); // Likewise.
      return e.kind() + " " + e.status() + (e.mayHaveActed() ? " maybe" : " no");
    }
  }

  @Workflow
  public static String payAfterCommit(Flow flow, Order order) {
    flow.callAfterCommit(operation(order), order);
    return "committed";
  }

  @Workflow
  public static String payLater(Flow flow, Order order) {
    flow.sleep(Duration.ofSeconds(30));
    flow.call(KEYED.question(), new Order(order.id(), "asked"));
    return pay(flow, order) + " " + pay(flow, order);
  }

  @Workflow(onEnd = "bank/ended")
  public static String tellLater(Flow flow, Order order) {
    flow.sleep(Duration.ofSeconds(30));
    return "told";
  }

  @Workflow
  public static String delegate(Flow flow, Order order) {
    flow.sleep(Duration.ofSeconds(30));
    return flow.startAfterCommit("pay", order);
  }

  @Workflow
  public static String delegateAfterCommit(Flow flow, Order order) {
    return flow.startAfterCommit("payAfterCommit", order);
  }

  @Workflow
  public static String delegateAfterCommitLater(Flow flow, Order order) {
    flow.sleep(Duration.ofSeconds(30));
    return delegateAfterCommit(flow, order);
  }

  /** Gives up unless the bank may have its payment already. */
  @Workflow
  public static String ensurePaid(Flow flow, Order order) {
    var outcome = pay(flow, order);
    if (!outcome.equals("REFUSED 409 maybe")) {
      throw flow.abort(outcome);
    }
    return outcome;
  }

  /** A signal cancels the payment. If the signal is taken away, a rewind wants it again. */
  @Workflow
  public static String payUnlessStopped(Flow flow, Order order) {
    var payment = flow.fork(branch -> pay(branch, order));
    flow.sleep(Duration.ofSeconds(1));
    if (flow.tryRead(STOPS.at("")).isEmpty()) {
      return payment.join();
    }
    payment.cancel();
    flow.sleep(Duration.ofMinutes(2));
    return "stopped";
  }

  @Workflow
  public static String payTwo(Flow flow, Order order) {
    var other = flow.fork(branch -> pay(branch, new Order("other", order.how())));
    return pay(flow, order) + " " + other.join();
  }

  /** Two equal deeds and a question, and then a failure. */
  @Workflow
  public static String payAndFail(Flow flow, Order order) {
    flow.call(KEYED, order);
    flow.call(KEYED, order);
    flow.call(KEYED.question(), order);
    throw flow.abort("too-bad");
  }

  private static Operation<Order, Paid> operation(Order order) {
    var brief = KEYED.keyLifetime(Duration.ofMinutes(1)).retrying(Retry.upTo(1_000));
    return switch (order.how()) {
      case "once" -> ONCE;
      case "single" -> KEYED.retrying(Retry.upTo(1));
      case "recipe" -> KEYED.retrying(Retry.upTo(3).on(409, 503)).within(Duration.ofHours(1));
      case "hurried" -> KEYED.within(Duration.ofSeconds(30));
      case "brief" -> brief;
      case "brief question" -> brief.question();
      case "by order", "by order again" -> BY_ORDER;
      case "by order, hurried" -> BY_ORDER.within(Duration.ofSeconds(30));
      case "by lambda" -> ONCE.keyedBy((Order it) -> order.id());
      case "refund" -> REFUND;
      default -> KEYED;
    };
  }

  @Workflow
  public static void holdAStop(Flow flow, Order order) {
    var _ = flow.reserve(STOPS.at(""), 1, Duration.ofHours(1));
    flow.sleep(Duration.ofDays(9));
  }
}
