package dev.fermata.testkit.worker;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** The workflows of the worker's stories. */
public final class Orders {
  public record Nothing() {}

  private static final Channel<Nothing> STOCK = Channels.named("stock", Nothing.class).at("");
  private static final Operation<Nothing, Nothing> ASK =
      Operation.of("service", "ask", Nothing.class).keyed().question();

  private Orders() {}

  @Workflow
  public static String supply(Flow flow, Nothing input) {
    flow.put(STOCK, input);
    return "supplied";
  }

  /** Waits for an item. */
  @Workflow
  public static String await(Flow flow, Nothing input) {
    flow.take(STOCK.exactly(input));
    return "taken";
  }

  /** Takes an item if there is one, and asks the service before it commits. */
  @Workflow
  public static String buy(Flow flow, Nothing input) {
    if (!flow.tryTake(STOCK.exactly(input), 1)) {
      return "sold out";
    }
    flow.call(ASK, input);
    return "bought";
  }
}
