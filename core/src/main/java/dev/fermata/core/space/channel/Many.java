package dev.fermata.core.space.channel;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.FieldPath;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.StoredChannel;
import dev.fermata.core.schema.StoredMany;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tuples of a channel that may outgrow memory. Each has a record under its name and an entry
 * under its age. A field gets an index when a pattern first needs one here, so replicas may differ
 * in which they have.
 */
final class Many implements Contents {
  /** So many tuples are quicker to look through than to index. */
  private static final int GLANCE = 32;

  private static final int MOST_INDEXES = 8;
  private static final int MOST_NAMES_TO_SORT = 1_024;
  private static final int INDEXING_BATCH = 1_024;

  private final Store store;
  private final ChannelId id;
  private final Runnable indexed;
  private final Key tuples;
  private final Run ages;
  private final List<FieldIndex> indexes = new ArrayList<>();
  private long distinct;

  /** {@code indexed} is told of each new index, which {@link #describeIn} must then record. */
  Many(Store store, ChannelId id, StoredMany record, Runnable indexed) {
    this.store = store;
    this.id = id;
    this.indexed = indexed;
    this.tuples = Tables.within(Tables.TUPLES, id);
    this.ages = new Run(store, Tables.within(Tables.AGES, id), record.getHead());
    this.distinct = record.getDistinct();
    record.getIndexedList().forEach(path -> openIndex(path.getNamesList()));
  }

  @Override
  public long distinct() {
    return distinct;
  }

  @Override
  public @Nullable StoredTuple find(ByteString tuple) {
    return named(nameOf(tuple));
  }

  @Override
  public void change(ByteString tuple, long change, LongSupplier newAge) {
    var name = nameOf(tuple);
    var before = named(name);
    var after = Contents.changed(before, tuple, change, newAge);
    if (before == null) {
      add(name, after);
    } else if (after.getCount() == 0) {
      remove(name, before);
    } else {
      store.put(tuples.andRaw(name).bytes(), after.toByteArray());
    }
  }

  /** Takes over a tuple that is not here yet. */
  void adopt(StoredTuple stored) {
    add(nameOf(stored.getTuple()), stored);
  }

  @Override
  public void oldestFirst(Pattern pattern, long fromAge, Predicate<StoredTuple> visitor) {
    if (Patterns.isExact(pattern)) {
      if (find(pattern.getExact()) instanceof StoredTuple stored && stored.getAge() >= fromAge) {
        visitor.test(stored);
      }
      return;
    }
    var matches = Patterns.matcher(pattern);
    candidates(pattern)
        .visit(
            fromAge,
            (_, name) -> {
              var stored = listed(name);
              return !matches.test(stored.getTuple()) || visitor.test(stored);
            });
  }

  @Override
  public void inNameOrder(
      Pattern pattern, TupleName from, BiPredicate<TupleName, StoredTuple> visitor) {
    var matches = Patterns.matcher(pattern);
    BiPredicate<TupleName, StoredTuple> filtered =
        (name, stored) -> !matches.test(stored.getTuple()) || visitor.test(name, stored);
    var names = fewNames(pattern);
    if (names == null) {
      store.scan(
          tuples.andRaw(from.bytes().toByteArray()).bytes(),
          tuples.end(),
          (key, record) ->
              filtered.test(
                  TupleName.of(tuples.rest(key).raw()),
                  Stored.parse(StoredTuple.parser(), record)));
      return;
    }
    for (var name : names.tailSet(from)) {
      var stored = named(name.bytes().toByteArray());
      if (stored != null && !filtered.test(name, stored)) {
        return;
      }
    }
  }

  @Override
  public void describeIn(StoredChannel.Builder record) {
    var many = StoredMany.newBuilder().setDistinct(distinct).setHead(ages.head());
    indexes.forEach(index -> many.addIndexed(FieldPath.newBuilder().addAllNames(index.path())));
    record.setMany(many);
  }

  private void add(byte[] name, StoredTuple stored) {
    distinct++;
    store.put(tuples.andRaw(name).bytes(), stored.toByteArray());
    ages.add(stored.getAge(), name);
    if (!indexes.isEmpty()) {
      var parsed = Json.parse(stored.getTuple());
      indexes.forEach(index -> index.add(parsed, stored.getAge(), name));
    }
  }

  private void remove(byte[] name, StoredTuple stored) {
    distinct--;
    store.delete(tuples.andRaw(name).bytes());
    ages.remove(stored.getAge());
    if (!indexes.isEmpty()) {
      var parsed = Json.parse(stored.getTuple());
      indexes.forEach(index -> index.remove(parsed, stored.getAge()));
    }
  }

  /** The names of all that may match, unless they are so many that a plain scan will meet them. */
  private @Nullable NavigableSet<TupleName> fewNames(Pattern pattern) {
    var names = new TreeSet<TupleName>();
    if (Patterns.isExact(pattern)) {
      names.add(TupleName.ofTuple(pattern.getExact()));
    } else if (Patterns.isWildcard(pattern) && distinct >= MOST_NAMES_TO_SORT) {
      return null;
    } else {
      candidates(pattern)
          .visit(
              0, (_, name) -> names.add(TupleName.of(name)) && names.size() < MOST_NAMES_TO_SORT);
    }
    return names.size() < MOST_NAMES_TO_SORT ? names : null;
  }

  /** The shortest listing that is at hand: by the most telling equality, or else by a range. */
  private Listing candidates(Pattern pattern) {
    if (distinct <= GLANCE) {
      return ages;
    }
    Listing best = null;
    for (var condition : pattern.getConditionsList()) {
      if (condition.hasEqual() && indexOn(condition) instanceof FieldIndex index) {
        var listing = index.equalTo(condition.getEqual(), ages.head());
        best = best == null || listing.sizeUpTo(GLANCE) < best.sizeUpTo(GLANCE) ? listing : best;
      }
    }
    if (best != null) {
      return best;
    }
    for (var condition : pattern.getConditionsList()) {
      if (condition.hasRange() && indexOn(condition) instanceof FieldIndex index) {
        return afterAGlance(index.within(condition.getRange()));
      }
    }
    return ages;
  }

  /** A wide range is dear to sort, but then one of the oldest tuples is likely to be in it. */
  private Listing afterAGlance(Listing range) {
    return (fromAge, visitor) -> {
      var oldest = entries(fromAge, GLANCE);
      for (var entry : oldest.entrySet()) {
        if (!visitor.visit(entry.getKey(), entry.getValue())) {
          return;
        }
      }
      if (oldest.size() == GLANCE) {
        range.visit(oldest.lastKey() + 1, visitor);
      }
    };
  }

  private @Nullable FieldIndex indexOn(Condition condition) {
    for (var index : indexes) {
      if (index.path().equals(condition.getPathList())) {
        return index;
      }
    }
    return indexes.size() < MOST_INDEXES ? buildIndex(condition.getPathList()) : null;
  }

  private FieldIndex buildIndex(List<String> path) {
    var index = openIndex(path);
    // In batches, because a store cannot be written during a scan.
    var batch = entries(0, INDEXING_BATCH);
    while (!batch.isEmpty()) {
      batch.forEach((age, name) -> index.add(Json.parse(listed(name).getTuple()), age, name));
      batch = entries(batch.lastKey() + 1, INDEXING_BATCH);
    }
    indexed.run();
    return index;
  }

  private FieldIndex openIndex(List<String> path) {
    var prefix = Tables.within(Tables.INDEXES, id).and(indexes.size());
    var index = new FieldIndex(store, prefix, path);
    indexes.add(index);
    return index;
  }

  private NavigableMap<Long, byte[]> entries(long fromAge, int most) {
    var entries = new TreeMap<Long, byte[]>();
    ages.visit(fromAge, (age, name) -> entries.put(age, name) == null && entries.size() < most);
    return entries;
  }

  private StoredTuple listed(byte[] name) {
    return Stored.parse(StoredTuple.parser(), store.get(tuples.andRaw(name).bytes()));
  }

  private @Nullable StoredTuple named(byte[] name) {
    var record = store.get(tuples.andRaw(name).bytes());
    return record == null ? null : Stored.parse(StoredTuple.parser(), record);
  }

  private static byte[] nameOf(ByteString tuple) {
    return TupleName.ofTuple(tuple).bytes().toByteArray();
  }
}
