package dev.fermata.core.program;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A second program for {@link ProgramSchemasTest}, whose records have the names of the first's. */
final class Depot {
  record Order(String item) {}

  record Unit() {}

  static final Channels<Order> ORDERS = Channels.named("orders", Order.class);

  private Depot() {}

  @Workflow
  static Unit restock(Flow flow, Order order) {
    return new Unit();
  }
}
