package dev.fermata.core.home.tables;

import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Intersects sorted lists in a store, each under a prefix of its own. They take turns to seek the
 * greatest suffix that any has come to, so the shortest list sets the cost.
 */
final class LeapfrogJoin {
  /** Bounds the time for which long lists with little in common hold up a lane. */
  private static final int MAX_SEEKS = 32;

  /** Reading ahead spares a list its seeks while the others keep pace with it. */
  private static final int ENTRIES_A_SEEK = 8;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
  private record Row(byte[] suffix, byte[] value) {}

  private final class Cursor {
    private final Key prefix;
    private final ArrayDeque<Row> ahead = new ArrayDeque<>();
    private boolean hasReadAll;

    Cursor(Key prefix) {
      this.prefix = prefix;
    }

    /** Returns the first row from this suffix on. Suffixes must not decrease. */
    @Nullable Row seek(byte[] suffix) {
      while (!ahead.isEmpty() && Arrays.compareUnsigned(ahead.element().suffix, suffix) < 0) {
        ahead.remove();
      }
      if (ahead.isEmpty() && !hasReadAll) {
        seeks++;
        store.scan(
            prefix.andRaw(suffix).bytes(),
            prefix.andRaw(end).bytes(),
            (key, value) ->
                ahead.add(new Row(prefix.partsAfter(key).raw(), value))
                    && ahead.size() < ENTRIES_A_SEEK);
        hasReadAll = ahead.size() < ENTRIES_A_SEEK;
      }
      return ahead.peek();
    }
  }

  private final Store store;
  private final byte[] end;
  private int seeks;

  private LeapfrogJoin(Store store, byte[] end) {
    this.store = store;
    this.end = end;
  }

  /**
   * Like {@link Store#scan} within the first list, but visits only the entries that all have.
   *
   * @return if it gave up, the last key that it had dealt with; otherwise null
   */
  static byte @Nullable [] scan(
      Store store, List<Key> lists, byte[] from, byte[] to, Store.Visitor visitor) {
    if (lists.size() == 1) {
      store.scan(from, to, visitor);
      return null;
    }
    var first = lists.getFirst();
    return new LeapfrogJoin(store, first.partsAfter(to).raw())
        .run(lists, first.partsAfter(from).raw(), visitor);
  }

  private byte @Nullable [] run(List<Key> lists, byte[] from, Store.Visitor visitor) {
    var cursors = lists.stream().map(Cursor::new).toList();
    var candidate = cursors.getFirst().seek(from);
    int agreeing = 1;
    for (int turn = 1; candidate != null; turn++) {
      var cursor = cursors.get(turn % cursors.size());
      var suffix = candidate.suffix;
      candidate = cursor.seek(suffix);
      boolean agrees = candidate != null && Arrays.equals(candidate.suffix, suffix);
      if (agrees && ++agreeing < cursors.size()) {
        continue;
      }
      var key = lists.getFirst().andRaw(suffix).bytes();
      if (candidate != null && agrees) {
        if (!visitor.visit(key, candidate.value)) {
          return null;
        }
        candidate = cursor.seek(Arrays.copyOf(suffix, suffix.length + 1));
      }
      if (candidate != null && seeks >= MAX_SEEKS) {
        return key;
      }
      agreeing = 1;
    }
    return null;
  }
}
