package dev.fermata.testkit.seal;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.seal.Purchases.Text;

/** A purchase that takes its seat before it says anything. */
final class Seated {
  private Seated() {}

  @Workflow
  static long seated(Flow flow, Text request) {
    var _ = flow.now(); // A match that is the very first event is never dated as a reply.
    var seat = flow.take(Purchases.SEATS);
    flow.call(Purchases.SHOW, seat);
    flow.call(Purchases.SIGN, request);
    flow.put(Purchases.ORDERS, seat);
    return seat.cents();
  }
}
