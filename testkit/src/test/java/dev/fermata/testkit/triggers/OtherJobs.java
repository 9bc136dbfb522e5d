package dev.fermata.testkit.triggers;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A program that shares no type with {@link Jobs}. */
final class OtherJobs {
  record Order(int number) {}

  private OtherJobs() {}

  @Workflow
  public static int other(Flow flow, Order order) {
    return order.number();
  }
}
