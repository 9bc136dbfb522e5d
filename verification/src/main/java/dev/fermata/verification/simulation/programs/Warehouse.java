package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Matches whose cost would grow with a large channel, were they not done in slices. */
public final class Warehouse {
  /** Each of the first two fields is true of about half the crates, and both of only one. */
  public record Crate(boolean sealed, boolean urgent, int number) {}

  public record Survey(String key) {}

  public record Findings(long sealed, int sealedAndUrgent) {}

  public static final String CHANNEL = "crates";
  private static final Channels<Crate> CRATES = Channels.named(CHANNEL, Crate.class);
  private static final Channels<Findings> FINDINGS = Channels.named("findings", Findings.class);

  private Warehouse() {}

  /** It puts what it found, so that a shard must judge its claims. */
  @Workflow
  public static Findings survey(Flow flow, Survey survey) {
    var sealed = CRATES.at(survey.key()).where("sealed", true);
    var both = flow.tryRead(sealed.where("urgent", true));
    var findings = new Findings(flow.count(sealed), both.map(Crate::number).orElse(-1));
    flow.put(FINDINGS.at(survey.key()), findings);
    return findings;
  }
}
