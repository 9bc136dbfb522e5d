package dev.fermata.verification.simulation;

import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.History;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.World;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Demands that a promotion loses nothing that a client has seen. {@link RestoreCheck} shows that
 * the new cluster has all that is below the cut's position, so all that was seen must lie there.
 *
 * @param lostAt when the old cluster was lost, or 0 if no promotion followed
 */
record PromotionCheck(World world, String position, long lostAt) {
  void judge(
      History old,
      List<Event.ChangePage> pagesBeforeLoss,
      Map<Event.Submission, Event.Outcome> before,
      Map<Event.Submission, Event.Outcome> after) {
    before.forEach(
        (submission, seen) -> {
          var kept = after.get(submission);
          if (seen.seenAt() < lostAt && (kept == null || !isSame(seen, kept))) {
            lost(seen + ", which is now " + kept);
          }
        });
    old.all(Event.Read.class).stream()
        .filter(read -> read.endedAt() < lostAt && !isBelow(read.position()))
        .forEach(read -> lost("the read at " + read.position()));
    pagesBeforeLoss.stream()
        .flatMap(page -> page.changes().stream())
        .filter(change -> !isBelow(change.position()))
        .forEach(this::lost);
  }

  private static boolean isSame(Event.Outcome seen, Event.Outcome kept) {
    return Objects.equals(seen.position(), kept.position())
        && Objects.equals(seen.reason(), kept.reason());
  }

  private boolean isBelow(String other) {
    return other.compareTo(position) < 0;
  }

  private void lost(Object seen) {
    world.fail(Check.EXACT_BACKUP, "a promotion at %s has lost %s".formatted(position, seen));
  }
}
