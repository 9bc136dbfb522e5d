package dev.fermata.verification.membership;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.Collections;

/** The workflows of {@link HeldBackStartsTest}. */
final class Queueing {
  record Empty() {}

  static final Operation<Empty, Empty> CHECK = Operation.of("bank", "check", Empty.class);

  private Queueing() {}

  @Workflow
  static void queuesMany(Flow flow, Empty input) {
    flow.forkEach(Collections.nCopies(100, input), (branch, each) -> branch.call(CHECK, each))
        .join();
  }

  @Workflow
  static void asks(Flow flow, Empty input) {
    flow.call(CHECK.within(Duration.ofSeconds(60)), input);
  }
}
