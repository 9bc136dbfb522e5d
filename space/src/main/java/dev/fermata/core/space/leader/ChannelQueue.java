package dev.fermata.core.space.leader;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.space.ChannelPart;
import dev.fermata.core.space.Holds;
import dev.fermata.core.tuple.Patterns;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contenders for one channel: those that wait, and those that have a turn.
 *
 * <p>Invariant: a contender is never delayed by a younger one, except by the one {@link Team} whose
 * turn has begun, and which ends or lapses. So the oldest contender proceeds on every channel, and
 * the queues cannot deadlock.
 */
final class ChannelQueue {
  private final NavigableMap<Contender, ChannelPart> waiting =
      new TreeMap<>(QueueEntry.OLDEST_FIRST);
  private final NavigableMap<Contender, ChannelPart> exclusive =
      new TreeMap<>(QueueEntry.OLDEST_FIRST);
  private final NavigableMap<Contender, ChannelPart> shared =
      new TreeMap<>(QueueEntry.OLDEST_FIRST);

  /** The copies of each tuple that shared turns have set aside. */
  private final Map<ByteString, Long> kept = new HashMap<>();

  final Team team = new Team();

  boolean isEmpty() {
    return waiting.isEmpty() && exclusive.isEmpty() && shared.isEmpty() && team.isEmpty();
  }

  /** Oldest first. */
  Stream<Contender> waiters() {
    return waiting.keySet().stream();
  }

  @Nullable Contender first() {
    return waiting.isEmpty() ? null : waiting.firstKey();
  }

  void enter(QueueEntry queueEntry, ChannelPart channelPart) {
    place(queueEntry).put(queueEntry.contender, channelPart);
    keep(queueEntry, channelPart, 1);
  }

  void leave(QueueEntry queueEntry, ChannelPart channelPart) {
    place(queueEntry).remove(queueEntry.contender);
    keep(queueEntry, channelPart, -1);
  }

  boolean isBehindWaiter(Contender contender, ChannelPart channelPart) {
    return isBehind(waiting, contender, channelPart);
  }

  boolean isBehindExclusive(Contender contender, ChannelPart channelPart) {
    return isBehind(exclusive, contender, channelPart) || team.keepsBack(contender, channelPart);
  }

  boolean isBehindShared(Contender contender, ChannelPart channelPart) {
    return isBehind(shared, contender, channelPart);
  }

  /**
   * Whether the part would take copies that are set aside for shared turns, of which the oldest is
   * older than this contender.
   */
  boolean takesCopiesOfTurns(Contender contender, ChannelPart channelPart, Holds holds) {
    if (!isBehindShared(contender, channelPart)) {
      return false;
    }
    for (var change : channelPart.changes()) {
      var copies = kept.get(change.tuple());
      if (change.amount() < 0 && copies != null) {
        long free = holds.possible(Patterns.exactly(channelPart.channel(), change.tuple())).min();
        if (free - copies < -change.amount()) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isBehind(
      NavigableMap<Contender, ChannelPart> others, Contender contender, ChannelPart channelPart) {
    var oldest = others.firstEntry();
    return oldest != null
        && QueueEntry.OLDEST_FIRST.compare(oldest.getKey(), contender) < 0
        && !oldest.getKey().getWorkflow().equals(contender.getWorkflow())
        && oldest.getValue().mayClashWith(channelPart);
  }

  private Map<Contender, ChannelPart> place(QueueEntry queueEntry) {
    return switch (queueEntry.state) {
      case WAITING -> waiting;
      case EXCLUSIVE -> exclusive;
      case IN_TEAM -> team.members;
      case SHARED -> shared;
      case ASIDE, HOLDING -> throw new Invariants.Broken("an entry in this state is in no queue");
    };
  }

  private void keep(QueueEntry queueEntry, ChannelPart channelPart, int sign) {
    if (queueEntry.state != QueueEntry.State.SHARED) {
      return;
    }
    for (var change : channelPart.changes()) {
      if (change.amount() < 0) {
        kept.merge(change.tuple(), -sign * change.amount(), (a, b) -> a + b == 0 ? null : a + b);
      }
    }
  }
}
