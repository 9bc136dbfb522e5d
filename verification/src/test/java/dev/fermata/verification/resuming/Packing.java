package dev.fermata.verification.resuming;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Reads a lookup table with {@code addAll}, which is also the name of one of its own methods. */
final class Packing {
  record None() {}

  static final class Basket {
    final List<String> items = new ArrayList<>();

    boolean addAll(Collection<String> more) {
      return items.addAll(more);
    }
  }

  private static final List<String> GIFTS = new ArrayList<>(List.of("bag"));

  private Packing() {}

  @Workflow
  static List<String> pack(Flow flow, None none) {
    var basket = new Basket();
    basket.addAll(List.of("tea"));
    List<String> parcel = new ArrayList<>(basket.items);
    parcel.addAll(GIFTS);
    return parcel;
  }
}
