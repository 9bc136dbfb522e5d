package dev.fermata.testkit.patches;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Omittable;
import dev.fermata.api.Workflow;
import java.util.Optional;

final class NotedParcels {
  enum Size {
    SMALL
  }

  record Parcel(Size size, @Omittable int grams, Optional<String> note) {}

  record Nothing() {}

  private NotedParcels() {}

  @Workflow
  static String send(Flow flow, Nothing input) {
    flow.put(
        Channels.named("parcels", Parcel.class).at(""),
        new Parcel(Size.SMALL, 1, Optional.empty()));
    return "noted";
  }
}
