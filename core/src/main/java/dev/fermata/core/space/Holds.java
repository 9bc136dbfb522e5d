package dev.fermata.core.space;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.channel.Channels;
import dev.fermata.core.space.channel.Tables;
import dev.fermata.core.tuple.AttemptIds;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** All of a shard's holds. Most are gone before the next save, and never reach the store. */
public final class Holds {
  private final Store store;
  private final Channels channels;
  private final NavigableMap<AttemptId, Hold> byAttempt = new TreeMap<>(AttemptIds.ORDER);
  private final NavigableMap<Long, Hold> byNumber = new TreeMap<>();
  private final Map<ChannelId, Escrow> escrows = new HashMap<>();
  private long lastNumber;
  private long lastSaved;

  Holds(Store store, Channels channels) {
    this.store = store;
    this.channels = channels;
    store.scan(
        Tables.HOLDS.bytes(),
        Tables.HOLDS.end(),
        (_, record) -> {
          var prepare = Stored.parse(Prepare.parser(), record);
          add(prepare, ChannelPart.of(prepare.getPart()));
          return true;
        });
    lastSaved = lastNumber;
  }

  public int size() {
    return byNumber.size();
  }

  /**
   * The number of the latest hold. Callers use it as a mark, to tell the current holds from later
   * ones.
   */
  public long lastNumber() {
    return lastNumber;
  }

  public @Nullable Hold get(AttemptId attempt) {
    return byAttempt.get(attempt);
  }

  /** The holds up to a mark, oldest first. */
  public Collection<Hold> upTo(long mark) {
    return byNumber.headMap(mark, true).values();
  }

  /** The holds of the same home whose attempts precede this one. */
  List<Hold> before(AttemptId attempt) {
    var first = AttemptId.newBuilder().setHome(attempt.getHome()).build();
    return List.copyOf(byAttempt.subMap(first, attempt).values());
  }

  /**
   * Returns the holds on a channel, or an empty escrow if there are none. Callers must not modify
   * it.
   */
  public Escrow on(ChannelId channel) {
    var escrow = escrows.get(channel);
    return escrow != null ? escrow : new Escrow(channel, channels);
  }

  public Verdict judge(List<ChannelPart> channelParts) {
    var verdict = Verdict.GRANTED;
    for (var channelPart : channelParts) {
      verdict = Escrow.worse(verdict, on(channelPart.channel()).judge(channelPart));
    }
    return verdict;
  }

  /** The range of counts that the pattern can have, depending on which holds commit. */
  public Bounds possible(Pattern pattern) {
    return on(pattern.getChannel()).sums(pattern).possible(channels);
  }

  /** The number of the youngest hold up to the mark that changes what a query matches, or 0. */
  public long youngestOverlapping(Query query, long mark) {
    var pattern = query.getPattern();
    var selector = ChannelPart.selector(pattern);
    Predicate<ChannelPart> overlaps =
        channelPart ->
            channelPart.channel().getName().equals(pattern.getChannel().getName())
                && channelPart.changes().stream().anyMatch(selector);
    if (query.getEveryKey()) {
      return youngest(byNumber, mark, hold -> hold.channelParts().stream().anyMatch(overlaps));
    }
    var escrow = on(pattern.getChannel());
    return escrow.mayChange(pattern) ? youngest(escrow.channelParts(), mark, overlaps) : 0;
  }

  void add(Prepare prepare, List<ChannelPart> channelParts) {
    var hold = new Hold(++lastNumber, prepare, channelParts);
    var earlier = byAttempt.put(hold.attempt(), hold);
    invariant(earlier == null, "attempt %s holds twice", hold.attempt());
    byNumber.put(hold.number(), hold);
    for (var channelPart : channelParts) {
      escrows
          .computeIfAbsent(channelPart.channel(), channel -> new Escrow(channel, channels))
          .add(hold.number(), channelPart);
    }
  }

  /** Drops a hold, and applies its changes if it has committed. */
  void release(Hold hold, boolean committed) {
    var held = byAttempt.remove(hold.attempt());
    invariant(held != null, "the hold of attempt %s is released twice", hold.attempt());
    byNumber.remove(hold.number());
    if (hold.number() <= lastSaved) {
      store.delete(keyOf(hold));
    }
    for (var channelPart : hold.channelParts()) {
      var escrow = on(channelPart.channel());
      escrow.remove(hold.number(), channelPart, committed);
      if (escrow.channelParts().isEmpty()) {
        escrows.remove(channelPart.channel());
      }
      if (committed) {
        channelPart
            .changes()
            .forEach(it -> channels.change(channelPart.channel(), it.tuple(), it.amount()));
      }
    }
  }

  void save() {
    for (var hold : byNumber.tailMap(lastSaved, false).values()) {
      store.put(keyOf(hold), hold.prepare().toByteArray());
    }
    lastSaved = lastNumber;
  }

  private static <T> long youngest(NavigableMap<Long, T> held, long mark, Predicate<T> wanted) {
    for (var entry : held.headMap(mark, true).descendingMap().entrySet()) {
      if (wanted.test(entry.getValue())) {
        return entry.getKey();
      }
    }
    return 0;
  }

  private static byte[] keyOf(Hold hold) {
    var attempt = hold.attempt();
    return Tables.HOLDS
        .and(attempt.getHome())
        .and(attempt.getTerm())
        .and(attempt.getCounter())
        .bytes();
  }
}
