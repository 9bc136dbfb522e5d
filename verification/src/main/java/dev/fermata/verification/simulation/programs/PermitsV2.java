package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Fixes the bug, and follows every journal of version 1. */
public final class PermitsV2 {
  private PermitsV2() {}

  @Workflow(pauseOnFailure = true)
  public static Permits.Granted apply(Flow flow, Permits.Application application) {
    return Permits.apply(flow, application, 2);
  }
}
