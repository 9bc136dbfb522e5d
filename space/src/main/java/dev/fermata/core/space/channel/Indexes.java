package dev.fermata.core.space.channel;

import dev.fermata.core.port.Store;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.schema.Outline;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Range;
import dev.fermata.core.schema.StoredIndex;
import dev.fermata.core.schema.StoredMany;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Json;
import java.util.ArrayList;
import java.util.HexFormat;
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
 *
 * <p>The first indexes stay until the channel is empty. Once those are all taken there are {@link
 * ExtraIndex extra ones}, each in a place that the leader can give to another field.
 */
final class Indexes {
  /** Up to this many tuples are quicker to scan than to index. */
  static final int SHORT_SCAN = 32;

  static final int MAX = 24;

  /**
   * Further indexes, for comparing whole tuples by an outline. Such a match has no other field to
   * narrow it by, so it would be too costly on a channel whose indexes are all taken.
   */
  private static final int SPARE = 8;

  /** Reads create no index once there are this many, which reserves the other 16 for workflows. */
  private static final int MAX_FOR_READS = 8;

  /** The entries of extra indexes are stored under numbers from this one on. */
  private static final int FIRST_EXTRA = MAX + SPARE;

  /** A longer path gets no index, since an index's path is stored in its channel's record. */
  private static final int MAX_PATH_CHARS = 1_024;

  /** About the heap that an index takes, without its path and its cache. */
  private static final int OBJECTS_BYTES = 256;

  /** What an index sorts by. */
  private record Field(List<String> path, Range.Order order, Outline outline) {
    static Field of(Condition condition) {
      return new Field(
          condition.getPathList(), condition.getRange().getOrder(), condition.getOutline());
    }

    static Field of(StoredIndex index) {
      return new Field(index.getPathList(), index.getOrder(), index.getOutline());
    }

    static Field of(ExtendIndex step) {
      return new Field(step.getPathList(), step.getOrder(), step.getOutline());
    }

    ExtendIndex stepOn(ChannelId channel) {
      var step = ExtendIndex.newBuilder().setChannel(channel).addAllPath(path).setOrder(order);
      return (outline.getTypesCount() > 0 ? step.setOutline(outline) : step).build();
    }

    /** It gets an index only on a channel that has fewer than this. */
    int maxIndexes() {
      return path.isEmpty() && outline.getTypesCount() > 0 ? MAX + SPARE : MAX;
    }

    boolean isTooLong() {
      return path.stream().mapToLong(name -> name.length() + 1).sum() > MAX_PATH_CHARS;
    }

    /**
     * Returns a short field that takes the place of one that is too long. Earlier versions indexed
     * those, and the indexes that came after them are stored under their place in the list.
     */
    Field standIn() {
      var digest = Digests.sha256(StoredIndex.newBuilder().addAllPath(path).build().toByteString());
      return new Field(
          List.of("\0" + HexFormat.of().formatHex(digest.toByteArray())), order, outline);
    }

    StoredIndex emptyIndex() {
      var index = StoredIndex.newBuilder().addAllPath(path).setOrder(order);
      return (outline.getTypesCount() > 0 ? index.setOutline(outline) : index).build();
    }
  }

  private final Store store;
  private final ChannelId channel;
  private final AgeRange ages;
  private final Map<Field, FieldIndex> byField = new LinkedHashMap<>(2);
  private final List<FieldIndex> extras = new ArrayList<>(0);

  /** The indexes whose path was too long, and whose entries are deleted at the next change. */
  private final List<FieldIndex> dropped = new ArrayList<>(0);

  Indexes(Store store, ChannelId channel, AgeRange ages, StoredMany record) {
    this.store = store;
    this.channel = channel;
    this.ages = ages;
    record.getIndexesList().forEach(this::open);
    record.getExtraIndexesList().forEach(extra -> extras.add(openExtra(extras.size(), extra)));
  }

  /** Estimates the heap that these indexes take. */
  long heapBytes() {
    long bytes = 0;
    for (var index : byField.values()) {
      bytes += OBJECTS_BYTES + index.heapBytes();
    }
    for (var index : extras) {
      bytes += OBJECTS_BYTES + index.heapBytes();
    }
    return bytes;
  }

  void describeIn(StoredMany.Builder record) {
    clearDropped();
    byField.values().forEach(index -> record.addIndexes(index.record()));
    extras.forEach(index -> record.addExtraIndexes(index.record()));
  }

  void add(StoredTuple stored, byte[] name) {
    forEachCovering(stored, (index, tuple) -> index.add(tuple, stored.getAge(), name));
  }

  void remove(StoredTuple stored) {
    forEachCovering(stored, (index, tuple) -> index.remove(tuple, stored.getAge()));
  }

  /**
   * Returns the next build step for a field of the pattern whose index is missing or incomplete, or
   * null if there is none or the limit is reached.
   */
  @Nullable ExtendIndex lacking(Pattern pattern, boolean forRead) {
    for (var condition : indexable(pattern)) {
      var field = Field.of(condition);
      if (field.isTooLong()) {
        continue;
      }
      var index = byField.get(field);
      if (index == null
          ? byField.size() < (forRead ? MAX_FOR_READS : field.maxIndexes())
          : !index.isComplete()) {
        var step =
            ExtendIndex.newBuilder()
                .setChannel(channel)
                .addAllPath(condition.getPathList())
                .setOrder(condition.getRange().getOrder());
        return (condition.hasOutline() ? step.setOutline(condition.getOutline()) : step).build();
      }
    }
    return null;
  }

  /** See {@link Channels#fieldsWithoutRoom}. */
  List<ExtendIndex> withoutRoom(Pattern pattern) {
    if (byField.size() < MAX) {
      return List.of();
    }
    return indexable(pattern).stream()
        .map(Field::of)
        .filter(it -> !byField.containsKey(it) && byField.size() >= it.maxIndexes())
        .filter(it -> !it.isTooLong())
        .map(it -> it.stepOn(channel))
        .toList();
  }

  List<ExtraIndex> extras() {
    return extras.stream()
        .map(index -> new ExtraIndex(Field.of(index.record()).stepOn(channel), index.isComplete()))
        .toList();
  }

  /** Whether this step for an extra index would do anything. */
  boolean lacksExtra(ExtendIndex step) {
    int place = step.getExtraPlace();
    if (place == extras.size()) {
      return byField.size() >= MAX && place < ExtraIndex.PLACES;
    }
    return place < extras.size() && !isCompleteFor(extras.get(place), Field.of(step));
  }

  /** Takes one step in building the index of a field. */
  void extend(ExtendIndex wanted, Function<byte[], StoredTuple> tupleNamed, Slice slice) {
    var field = Field.of(wanted);
    clearDropped();
    if (wanted.hasExtraPlace()) {
      if (lacksExtra(wanted)) {
        extendExtra(wanted.getExtraPlace(), field, tupleNamed, slice);
      }
      return;
    }
    // Only the log of an earlier version has a field that is too long.
    var listed = field.isTooLong() ? field.standIn() : field;
    if (!byField.containsKey(listed) && byField.size() < listed.maxIndexes()) {
      // A replica that has followed both versions may have leftovers of a dropped index there.
      open(listed.emptyIndex()).deleteEntries();
    }
    var index = byField.get(field);
    if (index != null && !index.isComplete()) {
      build(index, tupleNamed, slice);
    }
  }

  /** The index that has the place is first cleared, as it was built: oldest tuple first. */
  private void extendExtra(
      int place, Field field, Function<byte[], StoredTuple> tupleNamed, Slice slice) {
    if (place == extras.size()) {
      extras.add(openExtra(place, field.emptyIndex()));
    }
    var index = extras.get(place);
    if (Field.of(index.record()).equals(field) && !index.isBeingCleared()) {
      build(index, tupleNamed, slice);
      return;
    }
    var step = next(index.record().getClearedBelow(), tupleNamed, slice);
    for (var named : step) {
      if (index.covers(named.getValue().getAge())) {
        index.remove(Json.parse(named.getValue().getTuple()), named.getValue().getAge());
      }
    }
    if (slice.isUsedUp()) {
      index.clearedBelow(step.getLast().getValue().getAge() + 1);
    } else {
      extras.set(place, openExtra(place, field.emptyIndex()));
    }
  }

  private void build(FieldIndex index, Function<byte[], StoredTuple> tupleNamed, Slice slice) {
    var step = next(index.record().getCoveredBelow(), tupleNamed, slice);
    for (var named : step) {
      index.add(Json.parse(named.getValue().getTuple()), named.getValue().getAge(), named.getKey());
    }
    index.coverBelow(slice.isUsedUp() ? step.getLast().getValue().getAge() + 1 : FieldIndex.ALL);
  }

  /** Returns as many tuples as the slice allows, with their names. */
  private List<Map.Entry<byte[], StoredTuple>> next(
      long fromAge, Function<byte[], StoredTuple> tupleNamed, Slice slice) {
    var step = new ArrayList<Map.Entry<byte[], StoredTuple>>();
    ages.visit(
        fromAge,
        (_, name) -> {
          var stored = tupleNamed.apply(name);
          step.add(Map.entry(name, stored));
          slice.spend(stored.getTuple().size());
          return !slice.isUsedUp();
        });
    return step;
  }

  /** Returns the shortest list of candidates that a complete index offers, or else all tuples. */
  Listing candidates(Pattern pattern) {
    return candidates(pattern, SHORT_SCAN);
  }

  /** The same, but compares the lists only by their first {@code maxProbed} entries. */
  Listing candidates(Pattern pattern, long maxProbed) {
    int probed = Math.clamp(maxProbed, 1, SHORT_SCAN);
    Listing best = ages;
    for (var condition : indexable(pattern)) {
      var index = completeIndexOf(Field.of(condition));
      if (index != null) {
        var listing =
            condition.hasEqual()
                ? index.equalTo(condition.getEqual(), ages.head())
                : afterShortScan(index.within(condition.getRange(), ages));
        best = best == ages || listing.sizeUpTo(probed) < best.sizeUpTo(probed) ? listing : best;
      }
    }
    return best;
  }

  private @Nullable FieldIndex completeIndexOf(Field field) {
    var index = byField.get(field);
    if (index != null) {
      return index.isComplete() ? index : null;
    }
    return extras.stream().filter(extra -> isCompleteFor(extra, field)).findFirst().orElse(null);
  }

  private static boolean isCompleteFor(FieldIndex index, Field field) {
    return index.isComplete() && Field.of(index.record()).equals(field);
  }

  /** The conditions that are worth an index: the equalities, or else the first range. */
  private static List<Condition> indexable(Pattern pattern) {
    var conditions = pattern.getConditionsList();
    var equalities = conditions.stream().filter(Condition::hasEqual).toList();
    return equalities.isEmpty()
        ? conditions.stream().filter(Condition::hasRange).limit(1).toList()
        : equalities;
  }

  /**
   * Lists the oldest few tuples before it turns to the range. A wide range is costly to sort, but
   * one of the oldest tuples is then likely to be in it.
   */
  private Listing afterShortScan(Listing range) {
    return (fromAge, visitor) -> {
      var oldest = oldest(fromAge, SHORT_SCAN);
      for (var entry : oldest.entrySet()) {
        if (!visitor.visit(entry.getKey(), entry.getValue())) {
          return;
        }
      }
      if (oldest.size() == SHORT_SCAN) {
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
    if (byField.isEmpty()) {
      return;
    }
    clearDropped();
    var tuple = Json.parse(stored.getTuple());
    for (var indexes : List.of(byField.values(), extras)) {
      for (var index : indexes) {
        if (index.covers(stored.getAge())) {
          action.accept(index, tuple);
        }
      }
    }
  }

  private FieldIndex openExtra(int place, StoredIndex record) {
    var prefix = Tables.within(Tables.INDEXES, channel).and(FIRST_EXTRA + place);
    return new FieldIndex(store, prefix, record);
  }

  private FieldIndex open(StoredIndex record) {
    var prefix = Tables.within(Tables.INDEXES, channel).and(byField.size());
    var field = Field.of(record);
    if (field.isTooLong()) {
      var standIn = open(field.standIn().emptyIndex());
      dropped.add(standIn);
      return standIn;
    }
    var index = new FieldIndex(store, prefix, record);
    byField.put(field, index);
    return index;
  }

  private void clearDropped() {
    dropped.forEach(FieldIndex::deleteEntries);
    dropped.clear();
  }
}
