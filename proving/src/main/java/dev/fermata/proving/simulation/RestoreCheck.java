package dev.fermata.proving.simulation;

import static java.util.stream.Collectors.toSet;

import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.proving.checker.Checker;
import dev.fermata.proving.checker.Limits;
import dev.fermata.proving.checker.Rule;
import dev.fermata.proving.history.Event;
import dev.fermata.proving.history.History;
import dev.fermata.proving.history.Story;
import dev.fermata.proving.simulation.load.Clientele;
import dev.fermata.proving.simulation.load.Models;
import dev.fermata.proving.simulation.world.Check;
import dev.fermata.proving.simulation.world.Path;
import dev.fermata.proving.simulation.world.World;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges a restored cluster. Its history is joined to the old one's below the backup's position,
 * and the whole must have one serial order.
 */
record RestoreCheck(World world, String position) {
  /** The world was not restored, so a call may rightly have been sent by both clusters. */
  private static final Set<Rule> RULES = EnumSet.of(Rule.ONE_OUTCOME, Rule.SERIAL_ORDER);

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
            .map(Story::id)
            .collect(toSet());
    old.stories().stream()
        .filter(story -> known.contains(story.id()))
        .forEach(
            story -> {
              story.calls().forEach(joined::add);
              story.replies().forEach(joined::add);
            });
    Checker.check(joined, Limits.atLeast(0), Models.byType()).violations().stream()
        .filter(violation -> RULES.contains(violation.rule()))
        .forEach(violation -> world.fail(Check.EXACT_BACKUP, "after the restore, " + violation));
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
    if (isBelow(was) ? !kept && Clientele.isExactInBackups(submission, old) : kept && inSameTerm) {
      world.fail(
          Check.EXACT_BACKUP,
          "a backup at %s turned %s into %s".formatted(position, old, restored));
    } else if (!kept) {
      world.reach(Path.RESTORED_RUNNING);
    }
  }

  private boolean isBelow(String other) {
    return other.compareTo(position) < 0;
  }
}
