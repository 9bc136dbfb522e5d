package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** {@link Dossiers} with progress and labels. */
public final class LabelledDossiers {
  private LabelledDossiers() {}

  @Workflow(pauseOnFailure = true, onEnd = "registry/closed")
  public static Dossiers.Case dossier(Flow flow, Dossiers.Case matter) {
    return Dossiers.dossier(flow, matter, true);
  }

  @Workflow(onEnd = "registry/closed")
  public static Dossiers.Case digest(Flow flow, Dossiers.Case matter) {
    return matter;
  }
}
