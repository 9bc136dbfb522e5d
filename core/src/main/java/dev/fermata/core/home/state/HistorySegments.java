package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.SegmentSpan;
import org.jspecify.annotations.Nullable;

/**
 * The histories of finished workflows, appended to numbered segments. The histories in a segment
 * are compressed together, are rewritten only after a split, and are purged by deleting one key,
 * without reading any of them. Only the newest segment is open, and in memory.
 */
final class HistorySegments {
  private static final long NONE = -1;

  private final Store store;
  private long openNumber = NONE;
  private ByteString open = ByteString.EMPTY;
  private boolean unwritten;

  HistorySegments(Store store) {
    this.store = store;
  }

  /**
   * Appends a history to a segment. The segment's number must never decrease from one call to the
   * next.
   */
  SegmentSpan append(long number, ByteString history) {
    if (number != openNumber) {
      save();
      open = stored(number);
      openNumber = number;
    }
    var span = SegmentSpan.newBuilder().setSegment(number).setOffset(open.size());
    open = open.concat(history);
    unwritten = true;
    return span.setLength(history.size()).build();
  }

  /** Returns a history, or null if its segment has been deleted. */
  byte @Nullable [] read(SegmentSpan span) {
    var segment = span.getSegment() == openNumber ? open : stored(span.getSegment());
    return segment.isEmpty()
        ? null
        : segment.substring(span.getOffset(), span.getOffset() + span.getLength()).toByteArray();
  }

  /** Deletes a segment, and returns what it held. */
  ByteString take(long number) {
    var segment = number == openNumber ? open : stored(number);
    delete(number);
    return segment;
  }

  /** Stores a segment in place of one that was taken. */
  void put(long number, ByteString segment) {
    if (!segment.isEmpty()) {
      store.put(Table.HISTORIES.key(number), segment.toByteArray());
    }
  }

  void delete(long number) {
    if (number == openNumber) {
      openNumber = NONE;
      unwritten = false;
    }
    store.delete(Table.HISTORIES.key(number));
  }

  void save() {
    if (unwritten) {
      store.put(Table.HISTORIES.key(openNumber), open.toByteArray());
      unwritten = false;
    }
  }

  private ByteString stored(long number) {
    var stored = store.get(Table.HISTORIES.key(number));
    return stored == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(stored);
  }
}
