package dev.fermata.verification.simulation;

import static java.util.stream.Collectors.toSet;

import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.verification.checker.Checker;
import dev.fermata.verification.checker.Limits;
import dev.fermata.verification.checker.Rule;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.WorkflowHistory;
import dev.fermata.verification.simulation.load.ClientLoad;
import dev.fermata.verification.simulation.load.Models;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.World;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges a restored cluster. Its history is joined to the old one's below the backup's position,
 * and the whole must have one serial order.
 */
record RestoreCheck(World world, String position, long positionAskedAt) {
  /**
   * The outside services were not restored, so both clusters may rightly have sent the same call.
   */
  private static final Set<Rule> RULES =
      EnumSet.of(Rule.ONE_OUTCOME, Rule.SERIAL_ORDER, Rule.CHANGE_FEED);

  void judge(
      History old,
      Map<Event.Submission, Event.Outcome> before,
      Map<Event.Submission, Event.Outcome> after) {
    before.forEach((submission, outcome) -> compare(submission, outcome, after.get(submission)));
    var joined = world.history();
    old.all(Event.Read.class).stream()
        .filter(read -> isBelow(read.position()))
        .forEach(joined::add);
    var known =
        joined.stories().stream()
            .filter(it -> it.submission().isPresent())
            .map(WorkflowHistory::id)
            .collect(toSet());
    long completeUntil =
        old.all(Event.Read.class).stream()
            .filter(read -> isBelow(read.position()))
            .mapToLong(Event.Read::beganAt)
            .reduce(positionAskedAt, Math::max);
    var endedBelow =
        before.values().stream()
            .filter(outcome -> outcome.position() != null && isBelow(outcome.position()))
            .map(Event.Outcome::workflow)
            .collect(toSet());
    old.stories().stream()
        .filter(story -> known.contains(story.id()))
        .forEach(
            story -> {
              story.calls().forEach(joined::add);
              for (var reply : story.replies()) {
                boolean inBackup =
                    endedBelow.contains(story.id()) || reply.endedAt() < completeUntil;
                joined.add(inBackup ? reply : unconfirmed(reply));
              }
            });
    Checker.check(joined, Limits.atLeast(0), Models.byType()).violations().stream()
        .filter(violation -> RULES.contains(violation.rule()))
        .forEach(violation -> world.fail(Check.EXACT_BACKUP, "after the restore, " + violation));
  }

  /** The restored cluster need not have a reply that the old one recorded after the backup. */
  private static Event.Reply unconfirmed(Event.Reply reply) {
    return new Event.Reply(
        reply.workflow(), reply.key(), reply.ref(), reply.sentAt(), reply.endedAt(), false);
  }

  private void compare(
      Event.Submission submission, Event.Outcome old, Event.@Nullable Outcome restored) {
    var was = old.position();
    if (was == null) {
      return;
    }
    boolean kept = restored != null && was.equals(restored.position());
    // In later terms the two clusters may give a workflow the same position by chance.
    boolean inSameTerm = SerialOrder.parse(was).getTerm() == SerialOrder.parse(position).getTerm();
    boolean mayHaveRunOn = ClientLoad.isReadOnly(submission) && old.seenAt() >= positionAskedAt;
    if (isBelow(was) ? !kept && !mayHaveRunOn : kept && inSameTerm) {
      world.fail(
          Check.EXACT_BACKUP,
          "a backup at %s turned %s into %s".formatted(position, old, restored));
    } else if (!kept) {
      world.reach(CoveragePoint.RESTORED_RUNNING);
    }
  }

  private boolean isBelow(String other) {
    return other.compareTo(position) < 0;
  }
}
