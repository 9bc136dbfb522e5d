package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import java.util.List;

/**
 * What two versions of the workflow {@code dossier} share. One reports and the other does not, and
 * nothing else differs. A change of desk rewinds a dossier to its beginning.
 */
public final class Dossiers {
  public record Case(String team, boolean urgent) {}

  public record Desk(int number) {}

  public record Paper(String name) {}

  public record Done() {}

  public static final int ATTEMPTS = 2;

  private static final Channels<Desk> DESKS = Channels.named("desks", Desk.class).asStock();
  private static final Operation<Paper, Done> REVIEW =
      Operation.of("registry", "review", Done.class).keyed().question();
  private static final Operation<Paper, Done> LODGE =
      Operation.of("registry", "lodge", Done.class).keyed().retrying(Retry.upTo(ATTEMPTS));

  private Dossiers() {}

  static Case dossier(Flow flow, Case matter, boolean reports) {
    label(flow, "team", matter.team(), reports);
    var desk = flow.read(DESKS.at("current"));
    label(flow, "desk", "d" + desk.number(), reports);
    flow.forkEach(
            List.of("ann", "bob"),
            (branch, name) -> {
              label(branch, "reviewer", name, reports);
              return branch.call(REVIEW, new Paper(name));
            })
        .first(1);
    label(flow, "stage", "lodging", reports);
    flow.call(LODGE, new Paper("number " + flow.random(1_000_000)));
    label(flow, "stage", "lodged", reports);
    if (reports) {
      flow.publish(desk);
    }
    flow.read(DESKS.at("closing"));
    flow.put(DESKS.at(matter.team()), desk);
    flow.startAfterCommit("digest-" + matter.team(), "digest", matter);
    return matter;
  }

  private static void label(Flow flow, String name, String value, boolean reports) {
    if (reports) {
      flow.label(name, value);
    }
  }
}
