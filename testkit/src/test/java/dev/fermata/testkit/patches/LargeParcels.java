package dev.fermata.testkit.patches;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

final class LargeParcels {
  enum Size {
    SMALL,
    LARGE
  }

  record Parcel(Size size, long grams) {}

  record Nothing() {}

  private LargeParcels() {}

  @Workflow
  static String send(Flow flow, Nothing input) {
    flow.put(Channels.named("parcels", Parcel.class).at(""), new Parcel(Size.LARGE, 1));
    return "large";
  }
}
