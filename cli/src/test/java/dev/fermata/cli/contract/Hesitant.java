package dev.fermata.cli.contract;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Counts the bids, and then waits for one more on another channel. */
public final class Hesitant {
  public record Bid() {}

  public record Lot(String name) {}

  private static final Channels<Bid> BIDS = Channels.named("bids", Bid.class);

  private Hesitant() {}

  @Workflow
  public static long hesitant(Flow flow, Lot lot) {
    long bids = flow.count(BIDS.at(lot.name()));
    flow.take(BIDS.at("closing"));
    return bids;
  }
}
