package dev.fermata.core.space.leader;

import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.AwaitChange;
import dev.fermata.core.space.Hold;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.tuple.Patterns;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Holds the change feed's long polls until a commit changes a channel of the awaited name. An
 * answer only tells the client to read again, so it needs no confirmation that this replica still
 * leads.
 */
final class ChangeWaiters {
  /**
   * Beyond this limit, a poll is answered with "changed" after a pause, so its client falls back to
   * polling.
   */
  private static final int MAX_WAITERS = 50_000;

  private final class Waiter {
    final Consumer<Boolean> reply;
    final Loop.Timer timer;

    Waiter(AwaitChange await, Consumer<Boolean> reply) {
      this.reply = reply;
      this.timer = deadlines.after(await.getWaitMillis(), () -> timeOut(await.getChannel()));
    }

    private void timeOut(String name) {
      byName.computeIfPresent(name, (_, all) -> all.remove(this) && all.isEmpty() ? null : all);
      answer(false);
    }

    void answer(boolean changed) {
      timer.cancel();
      count--;
      reply.accept(changed);
    }
  }

  private final Space space;
  private final DeadlineQueue deadlines;
  private final Map<String, Set<Waiter>> byName = new HashMap<>();
  private int count;

  ChangeWaiters(Space space, DeadlineQueue deadlines) {
    this.space = space;
    this.deadlines = deadlines;
  }

  void await(AwaitChange await, Consumer<Boolean> reply) {
    if (mayHaveChanged(await)) {
      reply.accept(true);
    } else if (count == MAX_WAITERS) {
      deadlines.after(deadlines.timings().shard().overloadPauseMillis, () -> reply.accept(true));
    } else {
      count++;
      byName
          .computeIfAbsent(await.getChannel(), _ -> new LinkedHashSet<>())
          .add(new Waiter(await, reply));
    }
  }

  boolean isEmpty() {
    return count == 0;
  }

  void committed(Hold hold) {
    if (byName.isEmpty()) {
      return;
    }
    for (var channelPart : hold.channelParts()) {
      var waiters =
          channelPart.changes().isEmpty() ? null : byName.remove(channelPart.channel().getName());
      if (waiters != null) {
        waiters.forEach(waiter -> waiter.answer(true));
      }
    }
  }

  /**
   * Checks the newest deltas for a change. Returns true if the position is too old for that quick
   * check.
   */
  private boolean mayHaveChanged(AwaitChange await) {
    if (!space.recent.reachBackTo(await.getAfter())) {
      return true;
    }
    boolean[] changed = {false};
    var walk = space.recent.above(await.getAfter(), Patterns.everyKeyOf(await.getChannel()));
    return !walk.advance(new Slice(1, 1), (_, _, _) -> changed[0] = true) || changed[0];
  }
}
