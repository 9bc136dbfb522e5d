package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Forks once for each supplier, then charges in a further fork, and then sleeps. */
final class Quoting {
  record Nothing() {}

  private Quoting() {}

  @Workflow
  static void buy(Flow flow, Nothing nothing) {
    for (long i = flow.count(Channels.named("suppliers", Nothing.class).at("")); i > 0; i--) {
      flow.fork(_ -> "a quote").join();
    }
    flow.fork(branch -> branch.call(Operation.of("bank", "charge", Nothing.class), nothing)).join();
    flow.sleep(Duration.ofSeconds(20));
  }

  /** Has a checkpoint after its charge. */
  @Workflow
  static void buyAndLinger(Flow flow, Nothing nothing) {
    for (long i = flow.count(Channels.named("suppliers", Nothing.class).at("")); i > 0; i--) {
      flow.fork(_ -> "a quote").join();
    }
    flow.fork(branch -> branch.call(Operation.of("bank", "charge", Nothing.class), nothing)).join();
    for (int i = 0; i < 1_100; i++) {
      flow.fork(_ -> "some work").join();
    }
    flow.sleep(Duration.ofSeconds(20));
  }
}
