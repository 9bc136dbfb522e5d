package dev.fermata.testkit.calls;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.calls.Shipping.Parcel;
import dev.fermata.testkit.calls.Shipping.Receipt;
import java.time.Duration;
import java.util.List;

/** Races a call against a timer, and tells a service who has won. */
final class Deadlines {
  private Deadlines() {}

  @Workflow
  static String race(Flow flow, Parcel parcel) {
    // A rewind to this count cuts off the whole race, but nothing different reaches that.
    flow.fork(branch -> branch.count(Channels.named("parcels", Parcel.class).asStock().at("all")));
    var racers =
        flow.forkEach(
            List.of("approved", "late"),
            (branch, verdict) -> {
              if (verdict.equals("approved")) {
                branch.call(Shipping.ASK, parcel);
              } else {
                branch.sleep(Duration.ofSeconds(1));
              }
              return verdict;
            });
    var verdict = racers.first(1).getFirst();
    flow.call(Operation.of("shipper", verdict, Receipt.class), parcel);
    flow.sleep(Duration.ofMinutes(5));
    return verdict;
  }
}
