package dev.fermata.testkit.values;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A later version of {@link OldShop}, whose records have more fields. */
final class NewShop {
  record Maker(String name, String city) {}

  record Item(String name, int count, Maker maker, String colour) {}

  record Parcel(Item item) {}

  static final Channels<Item> ITEMS = Channels.named("items", Item.class);
  static final Channels<Parcel> PARCELS = Channels.named("parcels", Parcel.class);

  private NewShop() {}

  @Workflow
  static void work(Flow flow, Maker maker) {}
}
