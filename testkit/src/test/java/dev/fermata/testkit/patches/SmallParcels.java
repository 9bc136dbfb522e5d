package dev.fermata.testkit.patches;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

final class SmallParcels {
  enum Size {
    SMALL
  }

  record Parcel(Size size, int grams) {}

  record Nothing() {}

  private SmallParcels() {}

  @Workflow
  static String send(Flow flow, Nothing input) {
    flow.put(Channels.named("parcels", Parcel.class).at(""), new Parcel(Size.SMALL, 1));
    return "small";
  }
}
