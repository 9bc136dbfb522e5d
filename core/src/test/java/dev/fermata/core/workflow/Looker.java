package dev.fermata.core.workflow;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Workflows that peek. */
final class Looker {
  record Nothing() {}

  record Item(int n) {}

  @Workflow
  static int looks(Flow flow, Nothing input) {
    var items = Channels.named("items", Item.class).at("");
    flow.peek(items.where(Item::n, 8));
    return flow.peek(items).map(Item::n).orElse(0);
  }

  @Workflow
  static int looksAtTheSignal(Flow flow, Nothing input) {
    flow.take(Channels.named("signals", Item.class).at(""));
    return looks(flow, input);
  }

  @Workflow
  static int looksForTheFirst(Flow flow, Nothing input) {
    var items = Channels.named("items", Item.class).everyKey();
    return flow.peekFirst(items.ascending(Item::n), 1).size();
  }

  private Looker() {}
}
