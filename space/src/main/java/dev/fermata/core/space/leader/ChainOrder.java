package dev.fermata.core.space.leader;

import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.space.Space;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a prepare out of the log until its predecessor's is in it, since the network and the lane's
 * scheduler may reorder them. Safety never depends on it: a follower that comes first is refused.
 */
final class ChainOrder {
  private final Space space;
  private final DeadlineQueue deadlines;

  /** The attempts that may have a follower, from their proposal until it is applied. */
  private final Set<AttemptId> proposed = new HashSet<>();

  /** By the attempt that each waits for. The sizes of teams bound them. */
  private final Map<AttemptId, Runnable> waiting = new HashMap<>();

  ChainOrder(Space space, DeadlineQueue deadlines) {
    this.space = space;
    this.deadlines = deadlines;
  }

  /** The wait is limited, since the predecessor may have been refused already. */
  void afterPredecessor(Prepare prepare, Runnable then) {
    var after = prepare.getAfter();
    if (proposed.contains(after)
        || space.knownVerdict(after) != null
        || waiting.putIfAbsent(after, then) != null) {
      then.run();
    } else {
      var _ = deadlines.after(deadlines.timings().commit().conflictTurnMillis, () -> wake(after));
    }
  }

  /** Only an attempt that has had a turn can have a follower. */
  void onProposed(Prepare prepare) {
    if (prepare.getContender().getConflicts() > 0) {
      proposed.add(prepare.getAttempt());
      wake(prepare.getAttempt());
    }
  }

  void onJudged(Prepare prepare) {
    if (prepare.getContender().getConflicts() > 0) {
      proposed.remove(prepare.getAttempt());
    }
  }

  private void wake(AttemptId predecessor) {
    var follower = waiting.remove(predecessor);
    if (follower != null) {
      follower.run();
    }
  }
}
