package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Has a bug, and is paused when it meets it. */
public final class PermitsV1 {
  private PermitsV1() {}

  @Workflow(pauseOnFailure = true)
  public static Permits.Granted apply(Flow flow, Permits.Application application) {
    return Permits.apply(flow, application, 1);
  }
}
