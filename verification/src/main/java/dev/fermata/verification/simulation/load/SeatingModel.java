package dev.fermata.verification.simulation.load;

import dev.fermata.verification.checker.Model;
import dev.fermata.verification.checker.Rule;
import dev.fermata.verification.checker.WorkflowEffects;
import dev.fermata.verification.checker.WorkflowEvidence;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.simulation.programs.Seats;
import java.util.List;

/** A refusal is a free choice, but a party that has named seats under a sound ticket gets those. */
final class SeatingModel implements Model {
  static final String TYPE = "seat";

  @Override
  public WorkflowEffects judge(WorkflowEvidence ended) {
    var party = Models.input(ended, Seats.Party.class);
    var reason = ended.outcome().reason();
    if (party.regrets() && "regretted".equals(reason)) {
      return WorkflowEffects.NONE;
    }
    var seats =
        reason == null ? Models.result(ended, Seats.Seated.class).seats() : List.<Seats.Seat>of();
    for (var call : ended.calls("keyed")) {
      if (party.keepsItsWord() && !call.subject().equals(seats.toString())) {
        ended.violates(Rule.TRUE_RESULT, "it reserved %s, but got %s", call.subject(), seats);
      }
    }
    int firstSize = party.plan().isEmpty() ? party.size() : party.plan().getFirst();
    return switch (reason) {
      case null ->
          WorkflowEffects.changing(
              seats.stream().map(it -> Models.delta("seats", party.hall(), it, -1)).toList());
      case "full" ->
          WorkflowEffects.observing(
              WorkflowEffects.Count.fewerThan(
                  firstSize + (party.scatters() ? 1 : 0), Event.Query.all("seats", party.hall())));
      case "reserved" -> WorkflowEffects.NONE;
      default -> ended.abortedWithoutReason();
    };
  }

  @Override
  public boolean mayBeAskedAnew(Event.Call call) {
    return true;
  }
}
