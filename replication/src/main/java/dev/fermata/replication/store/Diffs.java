package dev.fermata.replication.store;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.disk.Value;
import dev.fermata.replication.schema.Diff;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.Point;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Encodes a leader's save as a diff for its followers, and decodes it. Both run off the loop. */
public final class Diffs {
  /** About the heap of a change's objects, and of the prefix of its key. */
  private static final int CHANGE_BYTES = 128;

  /** A decoded diff, as changes to a follower's disk. */
  public record Unpacked(
      long lineage, long from, long to, int toTerm, List<Change> changes, long heapBytes) {}

  private Diffs() {}

  /** Encodes the writes as a complete {@link Envelope}. */
  static ByteString pack(long lineage, long from, Point to, Overlay writes) {
    var diff = Diff.newBuilder().setFrom(from).setTo(to.getIndex()).setToTerm(to.getTerm());
    diff.setLineage(lineage);
    writes.forEach(
        (key, value) -> {
          if (value == null) {
            diff.addDeleted(unsafeWrap(key));
          } else {
            diff.addKeys(unsafeWrap(key)).addValues(unsafeWrap(value));
          }
        });
    return envelopeOf(new Value.Sealed(diff.build()));
  }

  /** Seals the diff in its place, since a builder would copy all of it once more. */
  private static ByteString envelopeOf(Value diff) {
    int headBytes = CodedOutputStream.computeUInt32Size(Envelope.DIFF_FIELD_NUMBER, diff.size());
    var envelope = new byte[headBytes + diff.size()];
    var head = CodedOutputStream.newInstance(envelope, 0, headBytes);
    try {
      head.writeTag(Envelope.DIFF_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      head.writeUInt32NoTag(diff.size());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    diff.appendTo(ByteBuffer.wrap(envelope).position(headBytes));
    return unsafeWrap(envelope);
  }

  /** Null if it is damaged. */
  public static @Nullable Unpacked unpack(ByteString sealed, UnaryOperator<byte[]> diskKeyOf) {
    Diff diff = Checksummed.openInPlace(sealed, Diff.parser());
    if (diff == null || diff.getKeysCount() != diff.getValuesCount()) {
      return null;
    }
    var changes = new ArrayList<Change>(diff.getKeysCount() + diff.getDeletedCount() + 1);
    for (int i = 0; i < diff.getKeysCount(); i++) {
      byte[] key = diskKeyOf.apply(diff.getKeys(i).toByteArray());
      changes.add(new Change.Put(key, new Value.Plain(diff.getValues(i))));
    }
    for (ByteString key : diff.getDeletedList()) {
      changes.add(new Change.Delete(diskKeyOf.apply(key.toByteArray())));
    }
    long heapBytes = sealed.size() + (long) CHANGE_BYTES * changes.size();
    return new Unpacked(
        diff.getLineage(), diff.getFrom(), diff.getTo(), diff.getToTerm(), changes, heapBytes);
  }
}
