package dev.fermata.core.space.channel;

import static dev.fermata.core.port.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.SortedFields;
import dev.fermata.core.schema.SortedStep;
import dev.fermata.core.schema.StoredSortedIndex;
import dev.fermata.core.schema.StoredSortedIndexes;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.RowId;
import dev.fermata.core.tuple.TupleName;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists a shard's tuples through their {@link SortedIndexes}: those of one channel in a pattern's
 * order, or those of every key in that order or by the value of a field. See
 * journal/ordered-reads.md.
 */
public final class SortedTuples {
  public static final int PLACES = SortedIndexes.PLACES;

  /** The names with indexes across keys stay in memory, so only this many get any. */
  public static final int MAX_NAMES = 1_024;

  private static final int CACHES_IN_THAT_OF_CHANNELS = 8;

  /** An index's fields are part of its channel's record, so larger ones get no index. */
  public static final int MAX_FIELDS_BYTES = 256 << 10;

  private static final int KEYS_AT_ONCE = 16;
  private static final int MAX_BATCH = 1_024;
  private static final int BATCH_BYTES = 256 << 10;

  /** Receives one candidate, and returns whether to continue. */
  public interface Visitor {
    /**
     * @param stored null for a tuple that a split has given away, and whose entry is not swept yet
     */
    boolean visit(RowId row, @Nullable StoredTuple stored);
  }

  private final Store store;
  private final Channels channels;
  private final SortedSet<String> indexedNames = new TreeSet<>();

  /** The indexes of the names that were used last. Their records are always up to date. */
  private final SequencedMap<String, SortedIndexes> cached = new LinkedHashMap<>(16, 0.75f, true);

  SortedTuples(Store store, Channels channels) {
    this.store = store;
    this.channels = channels;
    store.scan(
        Tables.NAMES_WITH_INDEXES.bytes(),
        Tables.NAMES_WITH_INDEXES.end(),
        (key, _) -> indexedNames.add(Tables.NAMES_WITH_INDEXES.partsAfter(key).text()));
  }

  /** The step that builds this query's index, in a free place. */
  public static ExtendIndex stepFor(Query query) {
    var step =
        SortedStep.newBuilder()
            .setFields(SortedIndex.fieldsOf(query.getPattern()))
            .setEveryKey(query.getEveryKey());
    var channel = query.getPattern().getChannel().toBuilder();
    return ExtendIndex.newBuilder()
        .setChannel(query.getEveryKey() ? channel.clearKey() : channel)
        .setSorted(step)
        .build();
  }

  /** Whether {@link #visit} can serve the query at the cost of what it visits. */
  public boolean canList(Query query) {
    return indexFor(query) != null
        || (!query.getEveryKey() && isQuickToSort(query.getPattern().getChannel()));
  }

  private boolean isQuickToSort(ChannelId channel) {
    return !(channels.contentsOf(channel) instanceof IndexedContents many)
        || many.hasAtMost(Indexes.SHORT_SCAN, BATCH_BYTES);
  }

  /**
   * Visits a superset of the matching tuples in the order of their rows. The caller must have asked
   * {@link #canList}.
   *
   * @param expected about how many the visitor will want
   */
  public void visit(Query query, RowId from, int expected, Visitor visitor) {
    var pattern = query.getPattern();
    var index = indexFor(query);
    if (index == null) {
      invariant(canList(query), "%s is too large to sort without an index", pattern.getChannel());
      sortAll(pattern, from, visitor);
      return;
    }
    RowId last = null;
    for (int batch = Math.clamp(expected, 2, MAX_BATCH); ; batch = Math.min(2 * batch, MAX_BATCH)) {
      // Fetching a tuple may write to the store, which a scan's visitor must not.
      var slice = new Slice(batch, BATCH_BYTES);
      var start = last == null ? from : justAfter(last);
      for (var row : index.rows(pattern, start, slice)) {
        var channel = pattern.getChannel().toBuilder().setKeyBytes(row.key()).build();
        if (!visitor.visit(row, channels.contentsOf(channel).find(row.name()))) {
          return;
        }
        last = row;
      }
      if (!slice.isUsedUp()) {
        return;
      }
    }
  }

  /** The fields of the indexes among which this step's would have its place. */
  public List<SortedFields> rivalsOf(ExtendIndex step) {
    var indexes = indexesOf(step.getChannel(), step.getSorted().getEveryKey());
    return indexes == null ? List.of() : indexes.fields();
  }

  /** The names that have indexes across keys, in the same order on every replica. */
  public SortedSet<String> indexedNames() {
    return Collections.unmodifiableSortedSet(indexedNames);
  }

  /** Whether this step would do anything. */
  public boolean lacks(ExtendIndex step) {
    var indexes = indexesOf(step.getChannel(), step.getSorted().getEveryKey());
    return indexes == null
        ? step.getSorted().getEveryKey()
            && (indexedNames.size() < MAX_NAMES
                || indexedNames.contains(step.getSorted().getEvicts()))
        : indexes.lacks(step.getSorted());
  }

  void extendAcrossKeys(ExtendIndex step, Slice slice) {
    if (!lacks(step)) {
      return;
    }
    var name = step.getChannel().getName();
    if (!indexedNames.contains(name) && indexedNames.size() >= MAX_NAMES) {
      evict(step.getSorted().getEvicts(), slice);
      if (indexedNames.size() >= MAX_NAMES) {
        return; // Otherwise the name takes the room at once, before another can.
      }
    }
    var indexes = indexedNames.add(name) ? open(name, List.of()) : requireNonNull(acrossKeys(name));
    indexes.extend(step.getSorted(), (from, visitor) -> visitEveryKey(name, from, visitor), slice);
    save(name, indexes);
  }

  private void evict(String name, Slice slice) {
    var indexes = requireNonNull(acrossKeys(name));
    indexes.shrink(slice);
    if (indexes.isEmpty()) {
      indexedNames.remove(name);
      cached.remove(name);
      store.delete(Tables.NAMES_WITH_INDEXES.and(name).bytes());
    } else {
      save(name, indexes);
    }
  }

  private void save(String name, SortedIndexes indexes) {
    var record = StoredSortedIndexes.newBuilder().addAllIndexes(indexes.records()).build();
    store.put(Tables.NAMES_WITH_INDEXES.and(name).bytes(), record.toByteArray());
    cache(name, indexes);
  }

  /** Must follow whatever gives a tuple its first copy, or takes its last. */
  void changed(ChannelId channel, ByteString tuple, boolean hasCopies) {
    var indexes = acrossKeys(channel.getName());
    if (indexes != null) {
      var row = new RowId(channel.getKeyBytes(), TupleName.ofTuple(tuple));
      if (hasCopies) {
        indexes.add(row, tuple, channels.ageOf(channel, tuple));
      } else {
        indexes.remove(row, tuple);
      }
    }
  }

  private void visitEveryKey(String name, RowId from, BiPredicate<RowId, StoredTuple> visitor) {
    boolean[] goesOn = {true};
    for (var next = from.key().toStringUtf8(); ; ) {
      var keys = channels.keys(name, next, KEYS_AT_ONCE + 1);
      for (var key : keys.subList(0, Math.min(KEYS_AT_ONCE, keys.size()))) {
        var channel = ChannelId.newBuilder().setName(name).setKey(key).build();
        var bytes = channel.getKeyBytes();
        channels.candidatesByName(
            Patterns.any(channel),
            bytes.equals(from.key()) ? from.name() : TupleName.FIRST,
            MAX_BATCH,
            (tuple, stored) -> goesOn[0] = visitor.test(new RowId(bytes, tuple), stored));
        if (!goesOn[0]) {
          return;
        }
      }
      if (keys.size() <= KEYS_AT_ONCE) {
        return;
      }
      next = keys.getLast();
    }
  }

  private void sortAll(Pattern pattern, RowId from, Visitor visitor) {
    var ordering = requireNonNull(Ordering.of(pattern));
    var key = pattern.getChannel().getKeyBytes();
    var rows = new TreeMap<RowId, StoredTuple>();
    var _ =
        channels.oldestFirst(
            pattern,
            0,
            Slice.unlimited(),
            stored -> rows.put(ordering.rowOf(key, stored.getTuple()), stored) == null);
    for (var row : rows.tailMap(from).entrySet()) {
      if (!visitor.visit(row.getKey(), row.getValue())) {
        return;
      }
    }
  }

  /** No row has such a name, and none lies between the two. */
  private static RowId justAfter(RowId row) {
    var name = new TupleName(row.name().bytes().concat(ByteString.copyFrom(new byte[1])));
    return new RowId(row.value(), row.key(), name);
  }

  private @Nullable SortedIndex indexFor(Query query) {
    var indexes = indexesOf(query.getPattern().getChannel(), query.getEveryKey());
    return indexes == null ? null : indexes.serving(query.getPattern());
  }

  private @Nullable SortedIndexes indexesOf(ChannelId channel, boolean everyKey) {
    if (everyKey) {
      return acrossKeys(channel.getName());
    }
    return channels.contentsOf(channel) instanceof IndexedContents many ? many.sorted : null;
  }

  private @Nullable SortedIndexes acrossKeys(String name) {
    if (indexedNames.isEmpty() || !indexedNames.contains(name)) {
      return null;
    }
    var indexes = cached.get(name);
    if (indexes == null) {
      var record = requireNonNull(store.get(Tables.NAMES_WITH_INDEXES.and(name).bytes()));
      indexes = open(name, Stored.parse(StoredSortedIndexes.parser(), record).getIndexesList());
      cache(name, indexes);
    }
    return indexes;
  }

  private void cache(String name, SortedIndexes indexes) {
    cached.put(name, indexes);
    long bytes = cached.values().stream().mapToLong(SortedIndexes::heapBytes).sum();
    while (cached.size() > 1 && bytes > channels.capacity() / CACHES_IN_THAT_OF_CHANNELS) {
      bytes -= cached.pollFirstEntry().getValue().heapBytes();
    }
  }

  private SortedIndexes open(String name, List<StoredSortedIndex> records) {
    return new SortedIndexes(store, place -> Tables.ACROSS_KEYS.and(name).and(place), records);
  }
}
