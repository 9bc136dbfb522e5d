package dev.fermata.testkit.worker;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Has a small input and a large commit, and competes with its like for one counter. */
public final class Batches {
  public record Item(int n) {}

  static final int SIZE = 1_500;
  static final Channels<Item> COUNTERS = Channels.named("counters", Item.class);
  static final Channels<Item> ITEMS = Channels.named("items", Item.class);
  static final Operation<Item, Item> APPROVE = Operation.of("approver", "approve", Item.class);

  private Batches() {}

  @Workflow
  public static Item produce(Flow flow, Item order) {
    flow.call(APPROVE, order);
    var batch = flow.take(COUNTERS.at("batches"));
    flow.put(COUNTERS.at("batches"), new Item(batch.n() + 1));
    for (int n = 0; n < SIZE; n++) {
      flow.put(ITEMS.at("batch" + batch.n()), new Item(n));
    }
    return batch;
  }
}
