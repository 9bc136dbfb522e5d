package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Is within every limit of the table, and holds 12 MB that cannot be compressed. */
final class Hoarder {
  record None() {}

  @Workflow
  static int hoard(Flow flow, None none) {
    var noise = new long[1_500_000];
    long next = 1;
    for (int i = 0; i < noise.length; i++) {
      next = next * 6364136223846793005L + 1442695040888963407L;
      noise[i] = next;
    }
    var own = flow.privateChannel(None.class);
    for (int i = 0; i < 12_000; i++) {
      var _ = flow.tryTake(own);
    }
    return noise.length;
  }
}
