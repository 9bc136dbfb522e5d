package dev.fermata.core.archive;

import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ArchiveSettings.State;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Holds a lane's answers to clients until a standby's archive has all that they show. It need not
 * know what an answer says: it waits for a cut that begins after the answer is ready.
 *
 * <p>A lane's view may be old, so a shard that holds its output says so in each response. An answer
 * that rests on no such response shows only what the shard's first holding cut has.
 */
public final class StandbyGate {
  private static final String LATE =
      "The standby's archive has not got this in time, and 'fermata archive' says why. The request may have taken effect. Send it again.";
  private static final String NO_ROOM =
      "This node holds too many answers that wait for the standby's archive. The request may have taken effect. Send it again.";
  private static final String FENCED =
      "This cluster is fenced. Send the same request to the cluster that has been promoted in its place.";

  private record Held(
      long ticket, long bytes, long untilMillis, Runnable archived, Consumer<String> failed) {}

  private final Router router;
  private final Loop loop;
  private final MemoryBudget.Account memory;
  private final Flushes flushes;

  /** In the order of their tickets, and of their deadlines. */
  private final Queue<Held> held = new ArrayDeque<>();

  public StandbyGate(Router router, Loop loop, MemoryBudget budget) {
    this.router = router;
    this.loop = loop;
    this.memory = budget.open(MemoryBudget.Use.OPEN_REQUESTS);
    this.flushes = new Flushes(router, loop, this::tick);
  }

  /** Whether an answer that is ready now may leave without {@link #hold}. */
  public boolean isOpen() {
    return flushes.rulesOutAStandby() && !isFenced();
  }

  /**
   * Calls one of the two back for an answer of this size that is ready now. After {@code failed},
   * which is told why, the client must be told only that the outcome is unknown.
   */
  public void hold(long bytes, Runnable archived, Consumer<String> failed) {
    if (isFenced()) {
      failed.accept(FENCED);
    } else if (memory.isExhausted()) {
      failed.accept(NO_ROOM);
    } else {
      memory.add(bytes);
      long untilMillis = loop.millis() + loop.timings().request().timeoutMillis;
      held.add(new Held(flushes.next(), bytes, untilMillis, archived, failed));
    }
  }

  /** Puts the gate before a receiver of outcomes, for a client in the node's own process. */
  public <T> Consumer<Outcome<T>> before(Consumer<Outcome<T>> then) {
    return outcome -> {
      boolean showsNothing =
          outcome instanceof Outcome.Unknown
              || (outcome instanceof Outcome.Refused<T> it && it.why() == Outcome.Why.OVERLOADED);
      if (showsNothing || isOpen()) {
        then.accept(outcome);
      } else {
        hold(0, () -> then.accept(outcome), why -> then.accept(new Outcome.Unknown<>(why)));
      }
    };
  }

  /** Ends the waits that are over. */
  public void tick() {
    while (!held.isEmpty() && isOver(held.element())) {
      var answer = held.remove();
      memory.add(-answer.bytes);
      if (flushes.isDone(answer.ticket)) {
        answer.archived.run();
      } else {
        answer.failed.accept(isFenced() ? FENCED : LATE);
      }
    }
  }

  private boolean isOver(Held answer) {
    return flushes.isDone(answer.ticket) || answer.untilMillis <= loop.millis() || isFenced();
  }

  private boolean isFenced() {
    return router.view().getArchive().getState() == State.FENCED;
  }
}
