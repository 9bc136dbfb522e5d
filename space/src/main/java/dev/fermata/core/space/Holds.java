package dev.fermata.core.space;

import static dev.fermata.core.port.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.CommitProgress;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.channel.Channels;
import dev.fermata.core.space.channel.Tables;
import dev.fermata.core.tuple.AttemptIds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** All of a shard's holds. Most are gone before the next save, and never reach the store. */
public final class Holds {
  private static final Comparator<ChannelPart> UNCONDITIONAL_LAST =
      Comparator.comparing(ChannelPart::isUnconditional);

  /** The approximate memory of a hold for each claim or delta, besides its message. */
  private static final int ENTRY_BYTES = 512;

  private static final class OfHome {
    final NavigableMap<AttemptId, Hold> holds = new TreeMap<>(AttemptIds.ORDER);
    long bytes;
  }

  private final Store store;
  private final Channels channels;
  private final Map<Integer, OfHome> byHome = new HashMap<>();
  private final SequencedMap<Long, Hold> byNumber = new LinkedHashMap<>();
  private final Map<ChannelId, Escrow> escrows = new HashMap<>();

  /** The holds that have committed, and are being applied a slice at a time. */
  private final NavigableMap<AttemptId, CommitProgress> committing =
      new TreeMap<>(AttemptIds.ORDER);

  private long bytes;
  private long lastNumber;
  private long lastSaved;

  Holds(Store store, Channels channels) {
    this.store = store;
    this.channels = channels;
    store.scan(
        Tables.PROGRESS.bytes(),
        Tables.PROGRESS.end(),
        (_, record) -> {
          var progress = Stored.parse(CommitProgress.parser(), record);
          return committing.put(progress.getAttempt(), progress) == null;
        });
    store.scan(
        Tables.HOLDS.bytes(),
        Tables.HOLDS.end(),
        (_, record) -> {
          var prepare = Stored.parse(Prepare.parser(), record);
          var channelParts = ChannelPart.of(prepare.getPart());
          var progress = committing.get(prepare.getAttempt());
          if (progress != null) {
            channelParts.sort(UNCONDITIONAL_LAST);
            var _ =
                takePuts(channelParts, progress.getAppliedPuts(), _ -> {}, ChannelPart::splitOff);
          }
          add(prepare, channelParts);
          return true;
        });
    lastSaved = lastNumber;
  }

  /** The approximate memory of all holds. */
  public long bytes() {
    return bytes;
  }

  /** The same for those of one home's attempts. */
  public long bytesOf(int home) {
    return of(home).bytes;
  }

  private OfHome of(int home) {
    return byHome.computeIfAbsent(home, _ -> new OfHome());
  }

  private void weigh(Prepare prepare, int sign) {
    long entries = (long) prepare.getPart().getClaimsCount() + prepare.getPart().getDeltasCount();
    long more = sign * (ENTRY_BYTES * entries + prepare.getSerializedSize());
    bytes += more;
    of(prepare.getAttempt().getHome()).bytes += more;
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
    return of(attempt.getHome()).holds.get(attempt);
  }

  /** The holds up to a mark, oldest first. */
  public Collection<Hold> upTo(long mark) {
    return byNumber.values().stream().takeWhile(hold -> hold.number() <= mark).toList();
  }

  /** The attempts of the same home that precede this one, and have a hold. */
  List<AttemptId> before(AttemptId attempt) {
    var holds = of(attempt.getHome()).holds;
    return holds.lowerKey(attempt) == null
        ? List.of()
        : List.copyOf(holds.headMap(attempt).keySet());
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

  /**
   * Judges a prepare. If all holds on a channel are those of its predecessors, its claims there
   * need only be true once they have all committed, since it cannot commit otherwise.
   */
  Verdict judge(Prepare prepare, List<ChannelPart> channelParts) {
    if (!prepare.hasAfter()) {
      return judge(channelParts);
    }
    var predecessors = new HashSet<Long>();
    for (var hold = predecessorOf(prepare); hold != null; hold = predecessorOf(hold.prepare())) {
      predecessors.add(hold.number());
    }
    var verdict = Verdict.GRANTED;
    for (var channelPart : channelParts) {
      var escrow = on(channelPart.channel());
      boolean followsAll = predecessors.containsAll(escrow.channelParts().keySet());
      verdict =
          Escrow.worse(
              verdict, followsAll ? escrow.judgeAfterAll(channelPart) : escrow.judge(channelPart));
    }
    return verdict;
  }

  /** A combined hold, and one that is applied in slices, do not commit at one place in the log. */
  private @Nullable Hold predecessorOf(Prepare prepare) {
    var hold = prepare.hasAfter() ? get(prepare.getAfter()) : null;
    return hold == null || hold.isCombined() || committing.containsKey(hold.attempt())
        ? null
        : hold;
  }

  /** Whether another hold names this one as its predecessor. */
  boolean isFollowed(Hold hold) {
    return of(hold.attempt().getHome()).holds.tailMap(hold.attempt(), false).values().stream()
        .anyMatch(later -> later.prepare().getAfter().equals(hold.attempt()));
  }

  /** The range of counts that the pattern can have, depending on which holds commit. */
  public Bounds possible(Pattern pattern) {
    var escrow = escrows.get(pattern.getChannel());
    return escrow == null
        ? Bounds.exactly(channels.count(pattern))
        : escrow.sums(pattern).possible(channels);
  }

  public boolean isHeld(ChannelId channel) {
    return escrows.containsKey(channel);
  }

  /** The number of the youngest hold up to the mark that changes what a query matches, or 0. */
  public long youngestOverlapping(Query query, long mark) {
    return youngestOverlapping(query, mark, _ -> false);
  }

  /** The same, but passes over the holds with some numbers. */
  public long youngestOverlapping(Query query, long mark, LongPredicate skipped) {
    var pattern = query.getPattern();
    if (!query.getEveryKey() && !isHeld(pattern.getChannel())) {
      return 0;
    }
    var selector = ChannelPart.selector(pattern);
    Predicate<ChannelPart> overlaps =
        channelPart ->
            channelPart.channel().getName().equals(pattern.getChannel().getName())
                && channelPart.changes().stream().anyMatch(selector);
    if (query.getEveryKey()) {
      return youngest(
          byNumber,
          number -> number > mark || skipped.test(number),
          hold -> hold.channelParts().stream().anyMatch(overlaps));
    }
    var escrow = on(pattern.getChannel());
    return escrow.mayChange(pattern)
        ? youngest(escrow.channelParts().headMap(mark, true), skipped, overlaps)
        : 0;
  }

  void add(Prepare prepare, List<ChannelPart> channelParts) {
    add(new Hold(++lastNumber, prepare, channelParts));
  }

  private void add(Hold hold) {
    var ofHome = of(hold.attempt().getHome()).holds;
    hold.forEachAttempt(
        it -> invariant(ofHome.put(it, hold) == null, "attempt %s holds twice", it));
    byNumber.put(hold.number(), hold);
    weigh(hold.prepare(), 1);
    for (var channelPart : hold.channelParts()) {
      escrows
          .computeIfAbsent(channelPart.channel(), channel -> new Escrow(channel, channels))
          .add(hold.number(), channelPart);
    }
  }

  /** Drops a hold, and applies its changes if it has committed. */
  void release(Hold hold, @Nullable Position committedAt) {
    byNumber.remove(hold.number());
    vacate(hold, committedAt);
  }

  /**
   * Replaces a combined hold by that of its undecided members, and applies those that have
   * committed. The rest keeps its number, and so its place before the readers that wait for it.
   */
  void divide(Hold combined, @Nullable Hold committed, Position at, @Nullable Hold undecided) {
    vacate(combined, null);
    if (committed != null) {
      add(committed);
      vacate(committed, at);
    }
    if (undecided == null) {
      byNumber.remove(combined.number());
      return;
    }
    add(undecided);
    if (undecided.number() <= lastSaved) {
      write(undecided);
    }
  }

  /** Drops all of a hold but its place in the order of numbers. */
  private void vacate(Hold hold, @Nullable Position committedAt) {
    var ofHome = of(hold.attempt().getHome()).holds;
    hold.forEachAttempt(
        it -> invariant(ofHome.remove(it) != null, "the hold of attempt %s is released twice", it));
    weigh(hold.prepare(), -1);
    if (hold.number() <= lastSaved) {
      store.delete(keyOf(Tables.HOLDS, hold.attempt()));
    }
    if (committing.remove(hold.attempt()) != null) {
      store.delete(keyOf(Tables.PROGRESS, hold.attempt()));
    }
    for (var channelPart : hold.channelParts()) {
      release(hold, channelPart, committedAt != null);
      if (committedAt != null) {
        apply(channelPart, committedAt);
      }
    }
  }

  private void release(Hold hold, ChannelPart channelPart, boolean committed) {
    var escrow = on(channelPart.channel());
    escrow.remove(hold.number(), channelPart, committed);
    if (escrow.channelParts().isEmpty()) {
      escrows.remove(channelPart.channel());
    }
  }

  private void apply(ChannelPart channelPart, Position at) {
    channelPart
        .changes()
        .forEach(it -> channels.change(channelPart.channel(), it.tuple(), it.amount(), at));
  }

  /** Null unless the attempt has committed and is being applied a slice at a time. */
  public @Nullable CommitProgress progressOf(AttemptId attempt) {
    return committing.get(attempt);
  }

  /** Of the commits that are being applied a slice at a time, the one that was granted first. */
  public Optional<CommitProgress> oldestCommitting() {
    return committing.values().stream()
        .min(Comparator.comparingLong(it -> requireNonNull(get(it.getAttempt())).number()));
  }

  /** Keeps a hold that has committed, so that {@link #applyPuts} can apply it in slices. */
  void beginCommit(Hold hold, Position position) {
    hold.channelParts().sort(UNCONDITIONAL_LAST);
    record(CommitProgress.newBuilder().setAttempt(hold.attempt()).setPosition(position).build());
  }

  /** Applies and returns up to so many unconditional puts of a hold that has committed. */
  List<ChannelPart> applyPuts(Hold hold, int maxPuts) {
    var slice =
        takePuts(
            hold.channelParts(),
            maxPuts,
            whole -> release(hold, whole, true),
            (held, puts) -> on(held.channel()).commitFirst(held, puts));
    var progress = requireNonNull(committing.get(hold.attempt()));
    slice.forEach(it -> apply(it, progress.getPosition()));
    int applied = progress.getAppliedPuts() + unconditionalPuts(slice);
    record(progress.toBuilder().setAppliedPuts(applied).build());
    return slice;
  }

  static int unconditionalPuts(List<ChannelPart> channelParts) {
    return channelParts.stream()
        .filter(ChannelPart::isUnconditional)
        .mapToInt(it -> it.changes().size())
        .sum();
  }

  /**
   * Removes unconditional puts from the last parts of a list, and returns them. A channel's puts
   * keep their order, which gives them their ages.
   */
  private static List<ChannelPart> takePuts(
      List<ChannelPart> from,
      int puts,
      Consumer<ChannelPart> onWhole,
      BiFunction<ChannelPart, Integer, ChannelPart> splitOff) {
    var taken = new ArrayList<ChannelPart>();
    for (int left = puts; left > 0 && !from.isEmpty() && from.getLast().isUnconditional(); ) {
      if (from.getLast().changes().size() > left) {
        taken.add(splitOff.apply(from.getLast(), left));
      } else {
        taken.add(from.removeLast());
        onWhole.accept(taken.getLast());
      }
      left -= taken.getLast().changes().size();
    }
    return taken;
  }

  private void record(CommitProgress progress) {
    committing.put(progress.getAttempt(), progress);
    store.put(keyOf(Tables.PROGRESS, progress.getAttempt()), progress.toByteArray());
  }

  void save() {
    for (var hold : byNumber.sequencedValues().reversed()) {
      if (hold.number() <= lastSaved) {
        break;
      }
      write(hold);
    }
    lastSaved = lastNumber;
  }

  private void write(Hold hold) {
    store.put(keyOf(Tables.HOLDS, hold.attempt()), hold.prepare().toByteArray());
  }

  private static <T> long youngest(
      SequencedMap<Long, T> held, LongPredicate skipped, Predicate<T> wanted) {
    for (var entry : held.reversed().entrySet()) {
      if (!skipped.test(entry.getKey()) && wanted.test(entry.getValue())) {
        return entry.getKey();
      }
    }
    return 0;
  }

  private static byte[] keyOf(Key table, AttemptId attempt) {
    return table.and(attempt.getHome()).and(attempt.getTerm()).and(attempt.getCounter()).bytes();
  }
}
