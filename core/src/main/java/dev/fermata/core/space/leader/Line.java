package dev.fermata.core.space.leader;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.space.Holds;
import dev.fermata.core.space.Stake;
import dev.fermata.core.tuple.Patterns;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The contenders for one channel: those that wait, and those whose turn it is. Nobody is ever kept
 * back by a younger one, so the oldest of all gets through everywhere and lines cannot deadlock.
 */
final class Line {
  private final NavigableMap<Contender, Stake> waiting = new TreeMap<>(Ticket.OLDEST_FIRST);
  private final NavigableMap<Contender, Stake> exclusive = new TreeMap<>(Ticket.OLDEST_FIRST);
  private final NavigableMap<Contender, Stake> shared = new TreeMap<>(Ticket.OLDEST_FIRST);

  /** The copies of each tuple that are kept for the shared turns. */
  private final Map<ByteString, Long> kept = new HashMap<>();

  boolean isEmpty() {
    return waiting.isEmpty() && exclusive.isEmpty() && shared.isEmpty();
  }

  @Nullable Contender first() {
    return waiting.isEmpty() ? null : waiting.firstKey();
  }

  void enter(Ticket ticket, Stake stake) {
    place(ticket).put(ticket.contender, stake);
    keep(ticket, stake, 1);
  }

  void leave(Ticket ticket, Stake stake) {
    place(ticket).remove(ticket.contender);
    keep(ticket, stake, -1);
  }

  boolean isBehindWaiter(Contender contender, Stake stake) {
    return isBehind(waiting, contender, stake);
  }

  boolean isBehindExclusiveTurn(Contender contender, Stake stake) {
    return isBehind(exclusive, contender, stake);
  }

  boolean isBehindSharedTurn(Contender contender, Stake stake) {
    return isBehind(shared, contender, stake);
  }

  /** Whether it would take copies that are kept for shared turns, of which one is older. */
  boolean intrudes(Contender contender, Stake stake, Holds holds) {
    if (!isBehindSharedTurn(contender, stake)) {
      return false;
    }
    for (var change : stake.changes()) {
      var copies = kept.get(change.tuple());
      if (change.amount() < 0 && copies != null) {
        long free = holds.possible(Patterns.exactly(stake.channel(), change.tuple())).min();
        if (free - copies < -change.amount()) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isBehind(
      NavigableMap<Contender, Stake> others, Contender contender, Stake stake) {
    var oldest = others.firstEntry();
    return oldest != null
        && Ticket.OLDEST_FIRST.compare(oldest.getKey(), contender) < 0
        && !oldest.getKey().getWorkflow().equals(contender.getWorkflow())
        && oldest.getValue().mayClashWith(stake);
  }

  private NavigableMap<Contender, Stake> place(Ticket ticket) {
    return switch (ticket.state) {
      case WAITING -> waiting;
      case EXCLUSIVE -> exclusive;
      case SHARED -> shared;
      case ASIDE, HOLDING -> throw new Invariants.Broken("such a ticket stands in no line");
    };
  }

  private void keep(Ticket ticket, Stake stake, int sign) {
    if (ticket.state != Ticket.State.SHARED) {
      return;
    }
    for (var change : stake.changes()) {
      if (change.amount() < 0) {
        kept.merge(change.tuple(), -sign * change.amount(), (a, b) -> a + b == 0 ? null : a + b);
      }
    }
  }
}
