package dev.fermata.core.workflow;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Has a constant that looks like an array's identity. */
final class Lookalikes {
  record Nothing() {}

  private static final String LOT = String.format("[%s@%d]", "B", 120);

  private Lookalikes() {}

  @Workflow
  static int lengthOfALot(Flow flow, Nothing nothing) {
    return LOT.length();
  }
}
