package dev.fermata.core.worker;

import static java.util.stream.Collectors.joining;

import dev.fermata.core.schema.Blocked;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Ruling;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.Conflicts;
import java.util.List;

/** What a workflow waits for while the replay of its review lacks a tuple. */
final class BlockedReplay {
  private BlockedReplay() {}

  /**
   * The wait ends if the replay can go on, if it would go another way, or if a lost tuple is back.
   *
   * @param stale the run's own false claims
   */
  static Blocked.Builder waitOf(Ruling.Claims replay, List<Claim> stale) {
    var blocked = Blocked.newBuilder().addAllClaims(replay.getClaimsList());
    blocked.addAllUntil(replay.getUntilList());
    // A tuple that others have reserved is there all along, and would end the wait again and again.
    if (replay.getUntilList().stream().noneMatch(Claim::hasVersion)) {
      stale.stream()
          .filter(it -> it.getMin() > 0 && !it.hasMax())
          .forEach(
              it -> blocked.addUntilBuilder().setPattern(it.getPattern()).setMax(it.getMin() - 1));
    }
    var needed = stale.stream().limit(Conflicts.MAX_CAUSES).map(Conflicts::describe);
    var channels =
        replay.getUntilList().stream()
            .map(it -> it.getPattern().getChannel())
            .map(it -> Namespace.localName(it.getName()) + "/" + it.getKey())
            .distinct()
            .limit(Conflicts.MAX_CAUSES);
    return blocked.setWhy(
        """
        A match turned false after a reply: it needed %s. Its replay now waits for a tuple on %s. \
        Put such a tuple or the old one, or cancel the workflow."""
            .formatted(needed.collect(joining("; and ")), channels.collect(joining(" or "))));
  }
}
