package dev.fermata.testkit.labels;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.List;

/** {@link Requisitions#order} without its reports. */
final class SilentRequisitions {
  record Order(String buyer, List<String> approvers) {}

  record Text(String text) {}

  static final Channels<Text> TEXTS = Channels.named("texts", Text.class).asStock();
  static final Operation<Text, Text> APPROVE =
      Operation.of("office", "approve", Text.class).keyed();

  private SilentRequisitions() {}

  @Workflow
  static void order(Flow flow, Order order) {
    flow.forkEach(order.approvers(), (branch, name) -> branch.call(APPROVE, new Text(name)))
        .first(1);
    flow.read(TEXTS.at("signal"));
  }
}
