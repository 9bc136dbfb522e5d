package dev.fermata.core.home.tables;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.SegmentSpan;
import dev.fermata.core.schema.WorkflowRecord;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The histories of finished workflows, appended to numbered segments. The histories in a segment
 * are compressed together, are rewritten only after a split, and are purged by deleting one key,
 * without reading any of them. Only the newest segment is open, and in memory.
 */
public final class HistorySegments {
  private static final long NONE = -1;

  private final Store store;
  private long openNumber = NONE;

  /** The open segment is the beginning of this buffer, which serves one segment after another. */
  private byte[] open = new byte[0];

  private int openBytes;
  private boolean unwritten;

  public HistorySegments(Store store) {
    this.store = store;
  }

  /**
   * Appends a history to a segment. The segment's number must never decrease from one call to the
   * next.
   *
   * @param calls more fields of the history, already encoded
   */
  public SegmentSpan append(long number, WorkflowRecord history, ByteString calls) {
    if (number != openNumber) {
      save();
      // Only the first segment that it opens can have been begun before.
      var stored = openNumber == NONE ? stored(number) : ByteString.EMPTY;
      openBytes = 0;
      reserve(stored.size());
      stored.copyTo(open, 0);
      openNumber = number;
    }
    var span =
        SegmentSpan.newBuilder()
            .setSegment(number)
            .setOffset(openBytes)
            .setLength(history.getSerializedSize() + calls.size());
    reserve(span.getLength());
    try {
      var out = CodedOutputStream.newInstance(open, span.getOffset(), span.getLength());
      history.writeTo(out);
      out.writeRawBytes(calls);
    } catch (IOException e) {
      throw new Invariants.Broken("a history is larger than it says", e);
    }
    unwritten = true;
    return span.build();
  }

  private void reserve(int bytes) {
    openBytes += bytes;
    if (openBytes > open.length) {
      open = Arrays.copyOf(open, openBytes + openBytes / 2);
    }
  }

  /** The open segment is valid only until the next append. */
  private ByteString segment(long number) {
    return number == openNumber
        ? UnsafeByteOperations.unsafeWrap(open, 0, openBytes)
        : stored(number);
  }

  /** Returns a history, or null if its segment has been deleted. */
  public byte @Nullable [] read(SegmentSpan span) {
    var segment = segment(span.getSegment());
    return segment.isEmpty()
        ? null
        : segment.substring(span.getOffset(), span.getOffset() + span.getLength()).toByteArray();
  }

  /** Deletes a segment, and returns what it held. */
  public ByteString take(long number) {
    var segment = UnsafeByteOperations.unsafeWrap(segment(number).toByteArray());
    delete(number);
    return segment;
  }

  /** Stores a segment in place of one that was taken. */
  public void put(long number, ByteString segment) {
    if (!segment.isEmpty()) {
      store.put(Table.HISTORIES.key(number), segment.toByteArray());
    }
  }

  public void delete(long number) {
    if (number == openNumber) {
      openNumber = NONE;
      unwritten = false;
    }
    store.delete(Table.HISTORIES.key(number));
  }

  public void save() {
    if (unwritten) {
      store.put(Table.HISTORIES.key(openNumber), Arrays.copyOf(open, openBytes));
      unwritten = false;
    }
  }

  private ByteString stored(long number) {
    var stored = store.get(Table.HISTORIES.key(number));
    return stored == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(stored);
  }
}
