package dev.fermata.testkit.calls;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A later version of {@link Banking#pay}, which reads its answer as another record. */
public final class Rebanking {
  public record Order(String id, String how) {}

  public record Booked(String booking) {}

  private Rebanking() {}

  @Workflow
  public static String pay(Flow flow, Order order) {
    flow.sleep(Duration.ofMillis(1));
    return flow.call(Operation.<Order, Booked>of("bank", "pay", Booked.class), order).booking();
  }
}
