package dev.fermata.core.space.leader;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.RowId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Collects one page of the answer to a {@code Find}. */
final class FoundPage {
  private static final int MAX_ROWS = 256;
  private static final int MAX_BYTES = 256 << 10;

  private final Find find;
  private final List<StoredTuple> tuples = new ArrayList<>();
  private long copies;
  private int bytes;
  private ByteString next = ByteString.EMPTY;

  FoundPage(Find find) {
    this.find = find;
  }

  /** The age at which the page after this cursor begins. */
  static long ageOf(ByteString cursor) {
    return cursor.size() == Long.BYTES ? cursor.asReadOnlyByteBuffer().getLong() : 0;
  }

  List<StoredTuple> tuples() {
    return tuples;
  }

  /**
   * Adds a tuple with {@code usable} available copies, and returns whether to continue. The search
   * stops at a full page without looking for a further match, which may be far away. So the next
   * page may be empty.
   */
  boolean add(StoredTuple stored, long usable) {
    tuples.add(stored);
    copies += usable;
    bytes += stored.getTuple().size();
    if (isFull() && !Patterns.isExact(find.getPattern())) {
      continueAt(stored.getAge() + 1);
    }
    return !isFull();
  }

  /** Adds a tuple to a page that has an order, and so is filled by rows and not by copies. */
  void addRow(StoredTuple stored) {
    tuples.add(stored);
    copies++;
    bytes += stored.getTuple().size();
  }

  void continueAt(RowId row) {
    next = row.cursor();
  }

  /** The next page is to begin at this age. */
  void continueAt(long age) {
    next = ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(age).array());
  }

  boolean isFull() {
    boolean enough = find.getCopies() > 0 && copies >= find.getCopies();
    return enough || tuples.size() >= MAX_ROWS || bytes >= MAX_BYTES;
  }

  Found found(boolean steered) {
    var key = find.getPattern().getChannel().getKey();
    var found = Found.newBuilder().setNext(next).setSteered(steered);
    for (var stored : tuples) {
      var row = Row.newBuilder().setKey(key).setTuple(stored.getTuple());
      if (stored.hasLastPut()) {
        row.setLastPut(stored.getLastPut());
      }
      found.addRows(row.setCount(stored.getCount()).setFirstPut(stored.getFirstPut()));
    }
    return found.build();
  }
}
