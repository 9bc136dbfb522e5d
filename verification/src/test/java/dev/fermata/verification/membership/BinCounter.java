package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.verification.membership.Watcher.Nothing;
import dev.fermata.verification.membership.Watcher.Price;

/** Reads a price that it does not use, gets a message, and then looks into another namespace. */
final class BinCounter {
  @Workflow
  static long countBins(Flow flow, Nothing input) {
    var _ = flow.read(Channels.named("prices", Price.class).at(""));
    flow.receive(Watcher.GO);
    return flow.count(Channels.named("bins", Nothing.class).in("depot").at(""));
  }

  private BinCounter() {}
}
