package dev.fermata.core.space.channel;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.SortedFields;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.Patterns.Subject;
import dev.fermata.core.tuple.RowId;
import dev.fermata.core.tuple.TupleName;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a compound index. They are grouped by a hash of the fields that a pattern compares
 * for equality, and within a group they are in the order of their {@link RowId rows}. So a page is
 * one run of entries. It yields candidates, which the caller must still test against the pattern.
 */
final class SortedIndex {
  private static final int GROUP_BYTES = 12;

  /** A longer run is not worth sorting by age. */
  private static final int MAX_SORTED = 8_192;

  private interface Visitor {
    boolean visit(RowId row, long age);
  }

  final SortedFields fields;
  private final Store store;
  private final Key prefix;
  private final @Nullable Ordering ordering;

  SortedIndex(Store store, Key prefix, SortedFields fields) {
    this.store = store;
    this.prefix = prefix;
    this.fields = fields;
    this.ordering = fields.hasSort() ? new Ordering(fields.getSort()) : null;
  }

  /** The index that serves this pattern. */
  static SortedFields fieldsOf(Pattern pattern) {
    var fields = SortedFields.newBuilder();
    equalities(pattern).forEach(it -> fields.addEqual(it.toBuilder().clearEqual()));
    var ordering = Ordering.of(pattern);
    return (ordering == null ? fields : fields.setSort(ordering.unbounded())).build();
  }

  /** The channel's key in an entry, given the parts that follow the index's prefix. */
  static String channelKeyIn(Key.Reader parts) {
    var _ = parts.part();
    var _ = parts.part();
    return parts.text();
  }

  void add(RowId row, Json tuple, long age) {
    var entry = entryOf(row, tuple);
    if (entry != null) {
      store.put(entry, ByteBuffer.allocate(Long.BYTES).putLong(age).array());
    }
  }

  void remove(RowId row, Json tuple) {
    var entry = entryOf(row, tuple);
    if (entry != null) {
      store.delete(entry);
    }
  }

  /** Deletes a slice of the entries. Returns whether none is left. */
  boolean clear(Slice slice) {
    var entries = new ArrayList<byte[]>();
    store.scan(
        prefix.bytes(),
        prefix.end(),
        (entry, _) -> {
          entries.add(entry);
          slice.spend(entry.length);
          return !slice.isUsedUp();
        });
    entries.forEach(store::delete);
    return !slice.isUsedUp();
  }

  /** The first candidates from this row on. There are none only if the index has no more. */
  List<RowId> rows(Pattern pattern, RowId from, Slice slice) {
    var rows = new ArrayList<RowId>();
    visit(
        pattern,
        from,
        (row, _) -> {
          rows.add(row);
          slice.spend(row.value().size() + row.key().size());
          return !slice.isUsedUp();
        });
    return rows;
  }

  /** Lists the candidates of one channel by age, or all its tuples if those are too many. */
  Listing byAge(Pattern pattern, Listing all) {
    return (fromAge, visitor) -> {
      var names = new TreeMap<Long, byte[]>();
      visit(
          pattern,
          RowId.firstOf(""),
          (row, age) -> {
            names.put(age, row.name().bytes().toByteArray());
            return names.size() <= MAX_SORTED;
          });
      if (names.size() > MAX_SORTED) {
        all.visit(fromAge, visitor);
        return;
      }
      for (var named : names.tailMap(fromAge).entrySet()) {
        if (!visitor.visit(named.getKey(), named.getValue())) {
          return;
        }
      }
    };
  }

  private void visit(Pattern pattern, RowId from, Visitor visitor) {
    var group =
        groupOf(equalities(pattern).stream().map(it -> Json.canonical(it.getEqual())).toList());
    var first = entryIn(group, from);
    var end = group.end();
    var asked = Ordering.of(pattern);
    if (asked != null) {
      var span = asked.spanOf(pattern);
      var low = group.and(span.from().toByteArray()).bytes();
      first = Arrays.compareUnsigned(low, first) > 0 ? low : first;
      end = group.and(span.to().toByteArray()).bytes();
    }
    if (Arrays.compareUnsigned(first, end) < 0) {
      store.scan(
          first,
          end,
          (entry, age) -> {
            var parts = group.partsAfter(entry);
            var value = ByteString.copyFrom(parts.part());
            var key = ByteString.copyFrom(parts.part());
            var row = new RowId(value, key, TupleName.of(parts.raw()));
            return (asked == null || !asked.isBeyondBound(row))
                && visitor.visit(row, ByteBuffer.wrap(age).getLong());
          });
    }
  }

  /** Returns null for a tuple that lacks one of the fields, and so meets no equality on it. */
  private byte @Nullable [] entryOf(RowId row, Json tuple) {
    var values = new ArrayList<ByteString>(fields.getEqualCount());
    for (var field : fields.getEqualList()) {
      var value = Subject.of(field).in(tuple);
      if (value == null) {
        return null;
      }
      values.add(value);
    }
    var value = ordering == null ? ByteString.EMPTY : ordering.valueIn(tuple);
    return entryIn(groupOf(values), new RowId(value, row.key(), row.name()));
  }

  private Key groupOf(List<ByteString> values) {
    if (values.isEmpty()) {
      return prefix.and(new byte[0]);
    }
    var digest = Digests.sha256();
    for (var value : values) {
      digest.update(value.asReadOnlyByteBuffer());
      digest.update((byte) 0);
    }
    return prefix.and(Arrays.copyOf(digest.digest(), GROUP_BYTES));
  }

  private static byte[] entryIn(Key group, RowId row) {
    return group
        .and(row.value().toByteArray())
        .and(row.key().toByteArray())
        .andRaw(row.name().bytes().toByteArray())
        .bytes();
  }

  private static List<Condition> equalities(Pattern pattern) {
    return pattern.getConditionsList().stream().filter(Condition::hasEqual).toList();
  }
}
