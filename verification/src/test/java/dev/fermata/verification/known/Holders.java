package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Workflows that hold across their waits what a checkpoint does not keep. */
final class Holders {
  record None() {}

  static final class Quiet extends RuntimeException {
    private static final long serialVersionUID = 1;

    Quiet() {
      super("quiet", null, false, true);
    }
  }

  @Workflow
  static int suppress(Flow flow, None none) {
    var quiet = new Quiet();
    flow.sleep(Duration.ofSeconds(1));
    flow.sleep(Duration.ofSeconds(1));
    quiet.addSuppressed(new IllegalStateException());
    return quiet.getSuppressed().length;
  }

  @Workflow
  static int hoard(Flow flow, None none) {
    var large = new byte[11 << 20];
    var own = flow.privateChannel(None.class);
    for (int i = 0; i < 12_000; i++) {
      var _ = flow.tryTake(own);
    }
    flow.sleep(Duration.ofMinutes(1));
    return large.length;
  }
}
