package dev.fermata.cli.contract;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Makes three deeds whose keys differ in every run, is parked for one, and changes three keys. */
final class Errand {
  record Nothing() {}

  record Order(long time) {}

  private static final Operation<Order, Nothing> PAY = Operation.of("bank", "pay", Nothing.class);
  private static final Operation<Order, Nothing> APPROVE =
      Operation.of("bank", "approve", Nothing.class).keyed();
  private static final Operation<Order, Nothing> SHIP =
      Operation.of("bank", "ship", Nothing.class).keyed();

  private Errand() {}

  @Workflow
  public static void errand(Flow flow, Nothing nothing) {
    try {
      flow.call(PAY, new Order(flow.now().toEpochMilli()));
    } catch (CallFailed _) {
      // It is lost with its sender.
    }
    flow.call(APPROVE, new Order(flow.now().toEpochMilli()));
    flow.put(Channels.named("done", Nothing.class).at(flow.id()), nothing);
    flow.put(Channels.named("totals", Nothing.class).at("first"), nothing);
    flow.put(Channels.named("totals", Nothing.class).at("second"), nothing);
    flow.callAfterCommit(SHIP, new Order(flow.now().toEpochMilli()));
  }
}
