package dev.fermata.verification.membership;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Starts one child, and lets the cluster choose its id. */
public final class Heirs {
  public record Nothing() {}

  private Heirs() {}

  @Workflow
  public static String bequeath(Flow flow, Nothing nothing) {
    return flow.startAfterCommit("inherit", nothing);
  }

  @Workflow
  public static void inherit(Flow flow, Nothing nothing) {}
}
