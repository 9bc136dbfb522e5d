package dev.fermata.core.space.leader;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.tuple.RowId;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes that must be undone for a snapshot, for the first rows from a cursor on. It keeps at
 * most one slice of rows, and {@link #end} says where those end.
 */
final class UndoSet {
  /** Copies of a tuple, which are negative where they undo a put. */
  record Copies(ByteString tuple, long count) {
    Copies plus(Copies other) {
      return new Copies(tuple, count + other.count);
    }
  }

  private final RowId from;
  private final Budgets budgets;
  private final boolean keepsZeros;
  final NavigableMap<RowId, Copies> rows = new TreeMap<>();

  /** The first row that the set does not cover, or null if it covers all rows. */
  private @Nullable RowId end;

  private long bytes;

  UndoSet(RowId from, Budgets budgets, boolean keepsZeros) {
    this.keepsZeros = keepsZeros;
    this.from = from;
    this.budgets = budgets;
  }

  @Nullable RowId end() {
    return end;
  }

  boolean covers(RowId row) {
    return end == null || row.compareTo(end) < 0;
  }

  void add(RowId row, ByteString tuple, long change) {
    if (row.compareTo(from) < 0 || !covers(row)) {
      return;
    }
    bytes += rows.containsKey(row) ? 0 : tuple.size();
    if (rows.merge(row, new Copies(tuple, -change), Copies::plus).count == 0 && !keepsZeros) {
      // Drop a tuple that was put and taken again. An old snapshot may have many of those.
      rows.remove(row);
      bytes -= tuple.size();
    }
    while (rows.size() > 1
        && (rows.size() > budgets.sliceTuples() || bytes > budgets.sliceBytes())) {
      var last = rows.pollLastEntry();
      bytes -= last.getValue().tuple.size();
      end = last.getKey();
    }
  }
}
