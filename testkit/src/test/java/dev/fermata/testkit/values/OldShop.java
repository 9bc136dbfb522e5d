package dev.fermata.testkit.values;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Retired;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A program from before {@link NewShop} added fields. */
final class OldShop {
  record Job(String name) {}

  record Maker(String name) {}

  record Item(String name, int count, Maker maker) {}

  record Parcel(Item item) {}

  @Retired("colour")
  record Plain(String name, int count, Maker maker) {}

  static final Channels<Item> ITEMS = Channels.named("items", Item.class);

  private OldShop() {}

  @Workflow
  static void work(Flow flow, Job job) {
    flow.sleep(Duration.ofDays(1));
    var shelf = ITEMS.at("a");
    switch (job.name()) {
      case "put back" -> flow.put(shelf, flow.take(shelf));
      case "move all" ->
          flow.takeAll(shelf).forEach(it -> flow.put(ITEMS.at("b"), it.tuple(), it.count()));
      case "wrap" ->
          flow.put(Channels.named("parcels", Parcel.class).at("a"), new Parcel(flow.take(shelf)));
      case "duplicate" -> flow.put(ITEMS.at("b"), flow.take(shelf), 2);
      case "replace" -> {
        flow.put(ITEMS.at("b"), new Item("pen", 0, new Maker("m")));
        flow.tryTake(shelf, 1);
      }
      case "retire" -> {
        var plain = Channels.named("items", Plain.class).at("c");
        var item = flow.take(plain);
        flow.put(plain, new Plain(item.name(), item.count() - 1, item.maker()));
      }
      default -> {
        var item = flow.take(shelf);
        flow.sleep(Duration.ofDays(1));
        flow.put(shelf, new Item(item.name(), item.count() - 1, item.maker()));
      }
    }
  }
}
