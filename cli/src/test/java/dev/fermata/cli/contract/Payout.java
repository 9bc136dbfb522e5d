package dev.fermata.cli.contract;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Pays with a once call, as soon as it has a go-ahead. */
public final class Payout {
  public record Nothing() {}

  private static final Channels<Nothing> GO = Channels.named("go", Nothing.class);
  private static final Operation<Nothing, Nothing> PAY = Operation.of("bank", "pay", Nothing.class);

  private Payout() {}

  @Workflow
  public static Nothing payout(Flow flow, Nothing nothing) {
    return flow.call(PAY, flow.take(GO.at("ahead")));
  }
}
