package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Fixes the bug too, but rewords its last request. No workflow that has made it may move. */
public final class PermitsV3 {
  private PermitsV3() {}

  @Workflow(pauseOnFailure = true)
  public static Permits.Granted apply(Flow flow, Permits.Application application) {
    return Permits.apply(flow, application, 3);
  }
}
