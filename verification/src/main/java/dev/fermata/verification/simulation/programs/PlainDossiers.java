package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** {@link Dossiers} without progress and labels. */
public final class PlainDossiers {
  private PlainDossiers() {}

  @Workflow(pauseOnFailure = true, onEnd = "registry/closed")
  public static Dossiers.Case dossier(Flow flow, Dossiers.Case matter) {
    return Dossiers.dossier(flow, matter, false);
  }

  @Workflow(onEnd = "registry/closed")
  public static Dossiers.Case digest(Flow flow, Dossiers.Case matter) {
    return matter;
  }
}
