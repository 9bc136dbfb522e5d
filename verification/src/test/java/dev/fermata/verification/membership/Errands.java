package dev.fermata.verification.membership;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Makes deeds whose requests, and so whose keys, differ in every run. */
final class Errands {
  record Errand(int seconds) {}

  record Order(String id, long time) {}

  record Empty() {}

  private static final Operation<Order, Empty> ONCE = Operation.of("bank", "once", Empty.class);
  private static final Operation<Order, Empty> KEYED =
      Operation.of("shop", "keyed", Empty.class).keyed();
  private static final Operation<Order, Empty> AFTER =
      Operation.of("bank", "after", Empty.class).keyed();
  private static final Operation<Order, Empty> QUESTION =
      Operation.of("bank", "question", Empty.class).question();
  private static final Operation<Order, Empty> BUSINESS =
      Operation.of("bank", "business", Empty.class).keyedBy(Order::id);

  private Errands() {}

  @Workflow
  public static void errand(Flow flow, Errand errand) {
    try {
      flow.call(ONCE, order(flow));
    } catch (CallFailed _) {
      // It is lost with its sender.
    }
    flow.sleep(Duration.ofSeconds(errand.seconds()));
    flow.call(KEYED, order(flow));
    flow.put(Channels.named("done", Empty.class).at(flow.id()), new Empty());
    flow.put(Channels.named("total", Empty.class).at("all"), new Empty());
    flow.callAfterCommit(AFTER, order(flow));
  }

  @Workflow
  public static void wire(Flow flow, Errand errand) {
    flow.call(ONCE, order(flow));
  }

  @Workflow
  public static void reminder(Flow flow, Errand errand) {
    flow.sleep(Duration.ofSeconds(errand.seconds()));
    flow.callAfterCommit(AFTER, order(flow));
  }

  @Workflow
  public static void hold(Flow flow, Errand errand) {
    flow.call(Operation.of("bank", "hold", Empty.class).prepares(), order(flow));
  }

  @Workflow
  public static void debit(Flow flow, Errand errand) {
    flow.atCommit(Operation.of("bank", "debit", Empty.class).prepares(), new Order(flow.id(), 0));
  }

  @Workflow
  public static void regret(Flow flow, Errand errand) {
    hold(flow, errand);
    flow.sleep(Duration.ofSeconds(errand.seconds()));
    throw flow.abort("too-late");
  }

  @Workflow
  public static void invoice(Flow flow, Errand errand) {
    flow.sleep(Duration.ofSeconds(errand.seconds()));
    flow.put(Channels.named("invoices", Order.class).at("open"), order(flow));
  }

  @Workflow
  public static void deliver(Flow flow, Order order) {
    flow.call(KEYED, new Order(order.id(), flow.now().toEpochMilli()));
  }

  @Workflow
  public static void glance(Flow flow, Errand errand) {
    for (int key = 0; key < 8; key++) {
      flow.tryRead(Channels.named("done", Empty.class).at("k" + key));
    }
  }

  @Workflow
  public static void frown(Flow flow, Errand errand) {
    glance(flow, errand);
    throw flow.abort("nothing-done");
  }

  @Workflow(readOnly = true)
  public static void survey(Flow flow, Errand errand) {
    glance(flow, errand);
  }

  @Workflow(readOnly = true)
  public static void report(Flow flow, Errand errand) {
    glance(flow, errand);
    flow.sleep(Duration.ofSeconds(errand.seconds()));
    for (int i = 0; i < 16; i++) {
      flow.startAfterCommit("reminder", new Errand(600));
    }
  }

  @Workflow
  public static void harmless(Flow flow, Errand errand) {
    flow.call(QUESTION, order(flow));
    flow.call(BUSINESS, new Order(flow.id(), 0));
  }

  private static Order order(Flow flow) {
    return new Order(flow.id(), flow.now().toEpochMilli());
  }
}
