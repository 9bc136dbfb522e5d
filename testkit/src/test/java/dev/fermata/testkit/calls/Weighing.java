package dev.fermata.testkit.calls;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A later version of the type {@code ask}, whose input has one more field. */
final class Weighing {
  record Parcel(int attempts, int grams) {}

  private Weighing() {}

  @Workflow
  public static int ask(Flow flow, Parcel parcel) {
    return parcel.grams();
  }
}
