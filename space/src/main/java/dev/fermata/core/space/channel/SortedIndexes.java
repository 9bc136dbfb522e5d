package dev.fermata.core.space.channel;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.SortedFields;
import dev.fermata.core.schema.SortedStep;
import dev.fermata.core.schema.StoredSortedIndex;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.RowId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SortedIndex sorted indexes} of one large channel, or of all the channels of one name.
 * Each has a place, which the leader can give to another. An index follows every change from its
 * first step on, so the steps only add the tuples that were there before.
 *
 * <p>Invariant: a tuple that has left has no entry, even in an index that is being cleared.
 */
final class SortedIndexes {
  static final int PLACES = 8;

  /** About the heap that an index takes, without its record. */
  private static final int OBJECTS_BYTES = 512;

  /** A short part of a path takes 3 bytes in a record, and about 50 as a string. */
  private static final int PARSED_SIZE_FACTOR = 16;

  /** The tuples to index, by key and name. The visitor returns whether to continue. */
  interface Source {
    void visit(RowId from, BiPredicate<RowId, StoredTuple> visitor);
  }

  /**
   * @param former the index that had this place, while it has entries
   * @param next the row at which the build goes on, or null once it is complete
   */
  private record Place(SortedIndex index, @Nullable SortedIndex former, @Nullable RowId next) {}

  private final Store store;
  private final IntFunction<Key> prefixOf;
  private final List<Place> places = new ArrayList<>(0);

  SortedIndexes(Store store, IntFunction<Key> prefixOf, List<StoredSortedIndex> records) {
    this.store = store;
    this.prefixOf = prefixOf;
    for (var record : records) {
      int at = places.size();
      places.add(
          new Place(
              open(at, record.getFields()),
              record.hasFormer() ? open(at, record.getFormer()) : null,
              record.hasNext() ? RowId.ofCursor(record.getNext()) : null));
    }
  }

  boolean isEmpty() {
    return places.isEmpty();
  }

  List<SortedFields> fields() {
    return places.stream().map(place -> place.index.fields).toList();
  }

  List<StoredSortedIndex> records() {
    var records = new ArrayList<StoredSortedIndex>(places.size());
    for (var place : places) {
      var record = StoredSortedIndex.newBuilder().setFields(place.index.fields);
      if (place.former != null) {
        record.setFormer(place.former.fields);
      }
      records.add((place.next == null ? record : record.setNext(place.next.cursor())).build());
    }
    return records;
  }

  long heapBytes() {
    long bytes = 0;
    for (var place : places) {
      long fields = place.index.fields.getSerializedSize();
      fields += place.former == null ? 0 : place.former.fields.getSerializedSize();
      bytes += OBJECTS_BYTES + PARSED_SIZE_FACTOR * fields;
      bytes += place.next == null ? 0 : place.next.key().size();
    }
    return bytes;
  }

  /** The complete index that serves this pattern, if there is one. */
  @Nullable SortedIndex serving(Pattern pattern) {
    int at = places.isEmpty() ? -1 : fields().indexOf(SortedIndex.fieldsOf(pattern));
    return at >= 0 && places.get(at).next == null ? places.get(at).index : null;
  }

  void add(RowId row, ByteString tuple, long age) {
    var json = Json.parse(tuple);
    places.stream().filter(it -> it.former == null).forEach(it -> it.index.add(row, json, age));
  }

  void remove(RowId row, ByteString tuple) {
    var json = Json.parse(tuple);
    places.forEach(it -> (it.former == null ? it.index : it.former).remove(row, json));
  }

  /** Whether this step would do anything. */
  boolean lacks(SortedStep step) {
    var fields = fields();
    int at = fields.indexOf(step.getFields());
    return at >= 0
        ? places.get(at).next != null
        : places.size() < PLACES || (step.hasReplaces() && fields.contains(step.getReplaces()));
  }

  /** Takes one step in clearing the index's place, or else in building it. */
  void extend(SortedStep step, Source source, Slice slice) {
    if (!lacks(step)) {
      return;
    }
    int at = placeFor(step);
    var place = places.get(at);
    if (place.former != null) {
      places.set(at, place.former.clear(slice) ? new Place(place.index, null, place.next) : place);
    } else if (place.next != null) {
      places.set(at, new Place(place.index, null, build(place.index, place.next, source, slice)));
    }
  }

  /** Takes one step in deleting the last index. The others keep their places meanwhile. */
  void shrink(Slice slice) {
    var last = places.removeLast();
    var former = last.former == null ? last.index : last.former;
    if (!former.clear(slice)) {
      places.add(new Place(last.index, former, RowId.firstOf("")));
    }
  }

  private int placeFor(SortedStep step) {
    int at = fields().indexOf(step.getFields());
    boolean supersedes = step.getSupersedes() && fields().contains(step.getReplaces());
    if (at < 0 && places.size() < PLACES && !supersedes) {
      at = places.size();
      places.add(new Place(open(at, step.getFields()), null, RowId.firstOf("")));
    } else if (at < 0) {
      at = fields().indexOf(step.getReplaces());
      var old = places.get(at);
      var former = old.former == null ? old.index : old.former;
      places.set(at, new Place(open(at, step.getFields()), former, RowId.firstOf("")));
    }
    return at;
  }

  /** Returns the row at which to go on, or null if there is none. */
  private static @Nullable RowId build(SortedIndex index, RowId from, Source source, Slice slice) {
    var found = new ArrayList<Map.Entry<RowId, StoredTuple>>();
    var next = new ArrayList<RowId>(1);
    source.visit(
        from,
        (row, stored) -> {
          if (slice.isUsedUp()) {
            next.add(row);
            return false;
          }
          slice.spend(stored.getTuple().size());
          return found.add(Map.entry(row, stored));
        });
    for (var each : found) {
      index.add(each.getKey(), Json.parse(each.getValue().getTuple()), each.getValue().getAge());
    }
    return next.isEmpty() ? null : next.getFirst();
  }

  private SortedIndex open(int place, SortedFields fields) {
    return new SortedIndex(store, prefixOf.apply(place), fields);
  }
}
