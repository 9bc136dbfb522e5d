package dev.fermata.cli.console;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;

/** Says what it is doing, waits for its approver, and pays. */
final class Requisition {
  record Order(String buyer, String approver) {}

  record Verdict(boolean approved) {}

  record Stage(String now) {}

  record Paid() {}

  static final Operation<Order, Verdict> APPROVE =
      Operation.of("office", "approve", Verdict.class).keyed();
  static final Operation<Order, Paid> PAY =
      Operation.of("office", "pay", Paid.class).keyed().retrying(Retry.upTo(2));

  private Requisition() {}

  @Workflow(pauseOnFailure = true, onEnd = "office/ended")
  static void request(Flow flow, Order order) {
    flow.label("buyer", order.buyer());
    flow.publish(new Stage("approval"));
    flow.fork(
            branch -> {
              branch.label("approver", order.approver());
              return branch.call(APPROVE, order);
            })
        .join();
    flow.publish(new Stage("payment"));
    flow.call(PAY, order);
  }

  @Workflow
  static void shipTwice(Flow flow, Order order) {
    flow.startAfterCommit("shipment", "ship", new Stage("by air"));
    flow.startAfterCommit("shipment", "ship", new Stage("by sea"));
  }

  @Workflow
  static void ship(Flow flow, Stage stage) {}
}
