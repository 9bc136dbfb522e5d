package dev.fermata.testkit.reservations;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Reservations under many keys, which need no service. */
final class Cloakroom {
  record Peg(long number) {}

  record Visit(String room, long minutes) {}

  private static final Channels<Peg> PEGS = Channels.named("pegs", Peg.class);

  private Cloakroom() {}

  @Workflow
  static Peg visit(Flow flow, Visit visit) {
    var peg = flow.reserve(PEGS.at(visit.room()), 1, Duration.ofHours(1));
    if (!peg.isGranted()) {
      throw flow.abort(peg.outcome().name());
    }
    flow.sleep(Duration.ofMinutes(visit.minutes()));
    return peg.tuple();
  }

  @Workflow
  static void clear(Flow flow, Peg peg) {}

  @Workflow
  static Peg hang(Flow flow, Visit visit) {
    return flow.take(PEGS.at(visit.room()));
  }
}
