package dev.fermata.core.space.channel;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.StoredChannel;
import dev.fermata.core.schema.StoredMany;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.MultisetHash;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.RowId;
import dev.fermata.core.tuple.TupleName;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tuples of a channel that may outgrow memory. Each has a record under its name and an entry
 * under its age. Fields get {@link Indexes}, and patterns {@link Counters}, on demand.
 */
final class IndexedContents implements Contents {

  /** Parsing this much takes about as long as fetching a tuple. */
  private static final int SMALL_TUPLE_BYTES = 1_024;

  private static final int MAX_TOO_WIDE = 16;
  private static final int OBJECTS_BYTES = 768;

  /** The entries of sorted indexes are stored under numbers from this one on. */
  private static final int FIRST_SORTED = 1_000;

  final SortedIndexes sorted;
  private final Store store;
  private final ByteString key;
  private final Key tuples;
  private final AgeRange ages;
  private final Indexes indexes;
  private final Counters counters;

  /** The hashes of the latest patterns for which a read found an index of no use. Only a hint. */
  private final List<Integer> tooWide = new ArrayList<>();

  private long distinct;
  private int largestBytes;

  /** How many tuples have left the channel, or -1 if that is unknown. */
  private long removed;

  /** By its pattern's digest. A count claims a hash and then a number, and one scan serves both. */
  private Map<ByteString, MultisetHash> lastHashed = Map.of();

  IndexedContents(Store store, ChannelId id, StoredMany record) {
    this.store = store;
    this.key = id.getKeyBytes();
    this.sorted =
        new SortedIndexes(
            store,
            place -> Tables.within(Tables.INDEXES, id).and(FIRST_SORTED + place),
            record.getSortedIndexesList());
    this.tuples = Tables.within(Tables.TUPLES, id);
    this.ages = new AgeRange(store, Tables.within(Tables.AGES, id), record.getHead());
    this.indexes = new Indexes(store, id, ages, record);
    this.counters = new Counters(record.getCountersList());
    this.distinct = record.getDistinct();
    this.largestBytes = record.getLargestBytes();
    this.removed = record.hasRemoved() ? record.getRemoved() : -1;
  }

  @Override
  public long distinct() {
    return distinct;
  }

  @Override
  public long heapBytes() {
    return OBJECTS_BYTES + indexes.heapBytes() + sorted.heapBytes() + counters.heapBytes();
  }

  @Override
  public @Nullable StoredTuple find(ByteString tuple) {
    return named(nameOf(tuple));
  }

  @Override
  public @Nullable StoredTuple find(TupleName name) {
    return named(name.bytes().toByteArray());
  }

  @Override
  public void change(ByteString tuple, long change, Position position, LongSupplier newAge) {
    var name = nameOf(tuple);
    var before = named(name);
    var after = Contents.changed(before, tuple, change, position, newAge);
    counters.changed(after, change);
    lastHashed = Map.of();
    if (before == null) {
      add(name, after);
    } else if (after.getCount() == 0) {
      remove(name, before);
    } else {
      store.put(tuples.andRaw(name).bytes(), after.toByteArray());
    }
  }

  @Override
  public long count(Pattern pattern) {
    var known = known(pattern);
    return known != null ? known.copies() : countByScan(pattern);
  }

  @Override
  public MultisetHash hash(Pattern pattern) {
    var known = known(pattern);
    if (known == null) {
      known = Contents.super.hash(pattern);
      lastHashed =
          Map.of(
              Digests.sha256(pattern.toBuilder().clearUnlessHash().build().toByteString()), known);
    }
    return known;
  }

  private @Nullable MultisetHash known(Pattern pattern) {
    var counted = counters.of(pattern);
    return counted != null || lastHashed.isEmpty()
        ? counted
        : lastHashed.get(Digests.sha256(pattern.toByteString()));
  }

  @Nullable ExtendIndex lackingIndex(Pattern pattern, boolean forRead) {
    return isWorthIndexing(pattern) ? indexes.lacking(pattern, forRead) : null;
  }

  List<ExtendIndex> fieldsWithoutRoom(Pattern pattern) {
    return isWorthIndexing(pattern) ? indexes.withoutRoom(pattern) : List.of();
  }

  List<ExtraIndex> extraIndexes() {
    return indexes.extras();
  }

  boolean lacksExtraIndex(ExtendIndex step) {
    return indexes.lacksExtra(step);
  }

  private boolean isWorthIndexing(Pattern pattern) {
    return !Ordering.isIn(pattern) && (distinct > Indexes.SHORT_SCAN || isOfWholeTuples(pattern));
  }

  private Listing candidates(Pattern pattern, long maxProbed) {
    var index = Ordering.isIn(pattern) ? sorted.serving(pattern) : null;
    return index == null ? indexes.candidates(pattern, maxProbed) : index.byAge(pattern, ages);
  }

  /** Whether it is sure to have no more tuples than that, and no more bytes beyond the first. */
  boolean hasAtMost(int tuples, int bytes) {
    return distinct <= tuples && (distinct - 1) * largestBytes <= bytes;
  }

  boolean hasCounter(Pattern pattern) {
    return counters.of(pattern) != null;
  }

  /** See {@link Channels#scanCost}. */
  OptionalLong scanCost(Pattern pattern, int maxTuples, int maxBytes) {
    long candidates =
        distinct <= Math.min(maxTuples, Indexes.SHORT_SCAN) && !isOfWholeTuples(pattern)
            ? distinct
            : candidates(pattern, Indexes.SHORT_SCAN).sizeUpTo(maxTuples + 1);
    if (candidates > maxTuples) {
      return OptionalLong.empty();
    }
    return largestBytes < SMALL_TUPLE_BYTES && candidates * largestBytes <= maxBytes
        ? OptionalLong.of(1 + candidates)
        : measuredCost(pattern, maxBytes);
  }

  /**
   * Fetches the candidates for their sizes, since the channel's largest tuple may be none of them.
   */
  private OptionalLong measuredCost(Pattern pattern, int maxBytes) {
    var sizes = new LongSummaryStatistics();
    candidates(pattern, Indexes.SHORT_SCAN)
        .visit(
            0,
            (_, name) -> {
              sizes.accept(listed(name).getTuple().size());
              return sizes.getCount() == 1 || sizes.getSum() <= maxBytes;
            });
    long larger = sizes.getMax() < SMALL_TUPLE_BYTES ? 0 : sizes.getSum() / SMALL_TUPLE_BYTES;
    return sizes.getCount() > 1 && sizes.getSum() > maxBytes
        ? OptionalLong.empty()
        : OptionalLong.of(1 + sizes.getCount() + larger);
  }

  void extendIndex(ExtendIndex index, Slice slice) {
    if (index.hasSorted()) {
      sorted.extend(
          index.getSorted(),
          (from, visitor) ->
              candidatesByName(
                  Pattern.getDefaultInstance(),
                  from.name(),
                  1,
                  (name, stored) -> visitor.test(new RowId(key, name), stored)),
          slice);
    } else {
      indexes.extend(index, this::listed, slice);
    }
  }

  void extendCounter(Pattern pattern, Slice slice) {
    var counter = counters.open(pattern.getConditionsList());
    if (counter.coveredBelow != FieldIndex.ALL) {
      counter.coveredBelow =
          addTo(counter.sum, pattern, counter.coveredBelow, slice).orElse(FieldIndex.ALL);
    }
  }

  private long countByScan(Pattern pattern) {
    long[] count = {0};
    var _ =
        oldestFirst(
            pattern,
            0,
            Slice.unlimited(),
            stored -> {
              count[0] += stored.getCount();
              return true;
            });
    return count[0];
  }

  /** Takes over the tuples of a channel that has outgrown its record, with their ages. */
  void adopt(List<StoredTuple> tuples) {
    counters.open(List.of()).coveredBelow = FieldIndex.ALL;
    for (var stored : tuples) {
      counters.changed(stored, stored.getCount());
      add(nameOf(stored.getTuple()), stored);
    }
  }

  @Override
  public void candidatesByAge(
      Pattern pattern, long fromAge, long maxProbed, Predicate<StoredTuple> visitor) {
    if (Patterns.isExact(pattern)) {
      var stored = find(pattern.getExact());
      if (stored != null && stored.getAge() >= fromAge) {
        var _ = visitor.test(stored);
      }
      return;
    }
    candidates(pattern, maxProbed).visit(fromAge, (_, name) -> visitor.test(listed(name)));
  }

  @Override
  public void candidatesByName(
      Pattern pattern, TupleName from, int maxSorted, BiPredicate<TupleName, StoredTuple> visitor) {
    var names = fewNames(pattern, maxSorted, !from.equals(TupleName.FIRST));
    if (names == null) {
      store.scan(
          tuples.andRaw(from.bytes().toByteArray()).bytes(),
          tuples.end(),
          (entry, record) ->
              visitor.test(
                  TupleName.of(tuples.partsAfter(entry).raw()),
                  Stored.parse(StoredTuple.parser(), record)));
      return;
    }
    for (var name : names.tailSet(from)) {
      var stored = named(name.bytes().toByteArray());
      if (stored != null && !visitor.test(name, stored)) {
        return;
      }
    }
  }

  @Override
  public void describeIn(StoredChannel.Builder record) {
    if (removed >= 0) {
      record.getManyBuilder().setRemoved(removed);
    }
    indexes.describeIn(
        record
            .getManyBuilder()
            .setDistinct(distinct)
            .setHead(ages.head())
            .setLargestBytes(largestBytes)
            .addAllSortedIndexes(sorted.records())
            .addAllCounters(counters.records()));
  }

  private void add(byte[] name, StoredTuple stored) {
    distinct++;
    largestBytes = Math.max(largestBytes, stored.getTuple().size());
    store.put(tuples.andRaw(name).bytes(), stored.toByteArray());
    ages.add(stored.getAge(), name);
    indexes.add(stored, name);
    if (!sorted.isEmpty()) {
      sorted.add(new RowId(key, TupleName.of(name)), stored.getTuple(), stored.getAge());
    }
  }

  private void remove(byte[] name, StoredTuple stored) {
    distinct--;
    removed += removed < 0 ? 0 : 1;
    store.delete(tuples.andRaw(name).bytes());
    ages.remove(stored.getAge());
    indexes.remove(stored);
    if (!sorted.isEmpty()) {
      sorted.remove(new RowId(key, TupleName.of(name)), stored.getTuple());
    }
  }

  /**
   * Returns the sorted names of all candidates, or null if there are so many that a plain scan is
   * cheaper.
   */
  private @Nullable NavigableSet<TupleName> fewNames(
      Pattern pattern, int maxSorted, boolean isLaterPage) {
    var names = new TreeSet<TupleName>();
    if (Patterns.isExact(pattern)) {
      names.add(TupleName.ofTuple(pattern.getExact()));
      return names;
    }
    var candidates = indexes.candidates(pattern);
    // A scan by name must step over the tombstones of the tuples that have left.
    boolean hasFewTombstones = removed >= 0 && removed <= distinct;
    if (candidates == ages && (distinct >= maxSorted || hasFewTombstones)) {
      return null;
    }
    Integer search = pattern.toByteString().hashCode();
    if (isLaterPage && tooWide.contains(search)) {
      return null;
    }
    candidates.visit(0, (_, name) -> names.add(TupleName.of(name)) && names.size() < maxSorted);
    tooWide.removeIf(search::equals);
    if (names.size() < maxSorted) {
      return names;
    }
    if (tooWide.size() == MAX_TOO_WIDE) {
      tooWide.removeFirst();
    }
    tooWide.add(search);
    return null;
  }

  private StoredTuple listed(byte[] name) {
    return Stored.parse(StoredTuple.parser(), store.get(tuples.andRaw(name).bytes()));
  }

  private @Nullable StoredTuple named(byte[] name) {
    var record = store.get(tuples.andRaw(name).bytes());
    return record == null ? null : Stored.parse(StoredTuple.parser(), record);
  }

  /** One workflow may look for thousands of these, so even a short scan is too long for them. */
  private static boolean isOfWholeTuples(Pattern pattern) {
    return pattern.getConditionsList().stream()
        .anyMatch(it -> it.hasEqual() && it.getPathCount() == 0);
  }

  private static byte[] nameOf(ByteString tuple) {
    return TupleName.ofTuple(tuple).bytes().toByteArray();
  }
}
