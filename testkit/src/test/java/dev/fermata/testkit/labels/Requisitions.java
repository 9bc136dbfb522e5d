package dev.fermata.testkit.labels;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.List;

final class Requisitions {
  record Order(String buyer, List<String> approvers) {}

  record Text(String text) {}

  record Step(int done) {}

  static final Channels<Text> TEXTS = Channels.named("texts", Text.class).asStock();
  static final Operation<Text, Text> APPROVE =
      Operation.of("office", "approve", Text.class).keyed();

  private Requisitions() {}

  /** Needs one of its approvers, and then waits for a signal. */
  @Workflow
  static void order(Flow flow, Order order) {
    flow.label("buyer", order.buyer());
    flow.label("stage", "approval");
    flow.publish(new Step(1));
    flow.forkEach(
            order.approvers(),
            (branch, name) -> {
              branch.label("approver", name);
              return branch.call(APPROVE, new Text(name));
            })
        .first(1);
    flow.label("stage", "signal");
    flow.publish(new Step(2));
    flow.read(TEXTS.at("signal"));
    flow.unlabel("stage");
  }

  @Workflow
  static void source(Flow flow, Text unused) {
    var supplier = flow.read(TEXTS.at("supplier")).text();
    if (!supplier.isEmpty()) {
      flow.label("supplier", supplier);
    }
    flow.read(TEXTS.at("signal"));
  }

  /** Reports between two answers, with no call that would have caused an append. */
  @Workflow
  static void count(Flow flow, Order order) {
    var first = flow.fork(branch -> branch.call(APPROVE, new Text("first")));
    var second = flow.fork(branch -> branch.call(APPROVE, new Text("second")));
    first.join();
    flow.publish(new Step(1));
    second.join();
  }

  @Workflow
  static void tag(Flow flow, Order order) {
    flow.labels(order.buyer(), order.approvers());
  }

  @Workflow
  static void say(Flow flow, Text text) {
    flow.publish(text);
  }
}
