package dev.fermata.core.space.channel;

import dev.fermata.core.port.Store;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.StoredIndex;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.tuple.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of one large channel, and the choice among them. An index is built a step at a time,
 * oldest tuple first, and is used once it is complete. Until then a pattern scans.
 */
final class Indexes {
  /** So many tuples are quicker to look through than to index. */
  static final int GLANCE = 32;

  private static final int MOST = 16;
  private static final int TUPLES_IN_A_STEP = 256;

  private final Store store;
  private final ChannelId channel;
  private final AgeRange ages;
  private final Map<List<String>, FieldIndex> byPath = new LinkedHashMap<>(2);

  Indexes(Store store, ChannelId channel, AgeRange ages, List<StoredIndex> records) {
    this.store = store;
    this.channel = channel;
    this.ages = ages;
    records.forEach(this::open);
  }

  List<StoredIndex> records() {
    return byPath.values().stream().map(FieldIndex::record).toList();
  }

  void add(StoredTuple stored, byte[] name) {
    forEachCovering(stored, (index, tuple) -> index.add(tuple, stored.getAge(), name));
  }

  void remove(StoredTuple stored) {
    forEachCovering(stored, (index, tuple) -> index.remove(tuple, stored.getAge()));
  }

  /** A field that the pattern would like indexed, and that is not yet but could be. */
  @Nullable List<String> lacking(Pattern pattern) {
    for (var condition : telling(pattern)) {
      var index = byPath.get(condition.getPathList());
      if (index == null ? byPath.size() < MOST : !index.isComplete()) {
        return condition.getPathList();
      }
    }
    return null;
  }

  /** Takes one step in building the index of a field. */
  void extend(List<String> path, Function<byte[], StoredTuple> tupleNamed) {
    if (!byPath.containsKey(path) && byPath.size() < MOST) {
      open(StoredIndex.newBuilder().addAllPath(path).build());
    }
    var index = byPath.get(path);
    if (index != null && !index.isComplete()) {
      var step = oldest(index.record().getCoveredBelow(), TUPLES_IN_A_STEP);
      step.forEach(
          (age, name) -> index.add(Json.parse(tupleNamed.apply(name).getTuple()), age, name));
      index.coverBelow(step.size() < TUPLES_IN_A_STEP ? FieldIndex.ALL : step.lastKey() + 1);
    }
  }

  /** The shortest listing that is at hand. */
  Listing candidates(Pattern pattern) {
    Listing best = ages;
    for (var condition : telling(pattern)) {
      var index = byPath.get(condition.getPathList());
      if (index != null && index.isComplete()) {
        var listing =
            condition.hasEqual()
                ? index.equalTo(condition.getEqual(), ages.head())
                : afterAGlance(index.within(condition.getRange()));
        best = best == ages || listing.sizeUpTo(GLANCE) < best.sizeUpTo(GLANCE) ? listing : best;
      }
    }
    return best;
  }

  /** The conditions that are worth an index: the equalities, or else the first range. */
  private static List<Condition> telling(Pattern pattern) {
    var conditions = pattern.getConditionsList();
    var equalities = conditions.stream().filter(Condition::hasEqual).toList();
    return equalities.isEmpty()
        ? conditions.stream().filter(Condition::hasRange).limit(1).toList()
        : equalities;
  }

  /** A wide range is dear to sort, but then one of the oldest tuples is likely to be in it. */
  private Listing afterAGlance(Listing range) {
    return (fromAge, visitor) -> {
      var oldest = oldest(fromAge, GLANCE);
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

  private NavigableMap<Long, byte[]> oldest(long fromAge, int most) {
    var names = new TreeMap<Long, byte[]>();
    ages.visit(fromAge, (age, name) -> names.put(age, name) == null && names.size() < most);
    return names;
  }

  private void forEachCovering(StoredTuple stored, BiConsumer<FieldIndex, Json> action) {
    if (byPath.isEmpty()) {
      return;
    }
    var tuple = Json.parse(stored.getTuple());
    for (var index : byPath.values()) {
      if (stored.getAge() < index.record().getCoveredBelow()) {
        action.accept(index, tuple);
      }
    }
  }

  private void open(StoredIndex record) {
    var prefix = Tables.within(Tables.INDEXES, channel).and(byPath.size());
    byPath.put(record.getPathList(), new FieldIndex(store, prefix, record));
  }
}
