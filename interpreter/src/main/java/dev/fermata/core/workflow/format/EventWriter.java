package dev.fermata.core.workflow.format;

import static com.google.protobuf.CodedOutputStream.computeEnumSize;
import static com.google.protobuf.CodedOutputStream.computeFixed32Size;
import static com.google.protobuf.CodedOutputStream.computeInt32Size;
import static com.google.protobuf.CodedOutputStream.computeInt64Size;
import static com.google.protobuf.CodedOutputStream.computeStringSize;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Events;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Collects events as the bytes of an {@link Events} message, with no object for each. */
public final class EventWriter {
  private static final int INITIAL_BYTES = 256;

  /** The most that a tag and a length take. */
  private static final int FRAME_BYTES = 6;

  private byte[] bytes = {};
  private CodedOutputStream out = CodedOutputStream.newInstance(bytes);
  private int count;

  /**
   * Adds an event. Fields that are zero or empty are left out.
   *
   * @param details has its other fields
   */
  public void add(
      int branch, Event.Verb verb, int digest, String subject, long millis, Event details) {
    int size =
        (branch == 0 ? 0 : computeInt32Size(Event.BRANCH_FIELD_NUMBER, branch))
            + (verb.getNumber() == 0
                ? 0
                : computeEnumSize(Event.VERB_FIELD_NUMBER, verb.getNumber()))
            + (digest == 0 ? 0 : computeFixed32Size(Event.DIGEST_FIELD_NUMBER, digest))
            + (subject.isEmpty() ? 0 : computeStringSize(Event.SUBJECT_FIELD_NUMBER, subject))
            + (millis == 0 ? 0 : computeInt64Size(Event.RECORDED_WALL_MILLIS_FIELD_NUMBER, millis))
            + details.getSerializedSize();
    makeRoom(FRAME_BYTES + size);
    try {
      out.writeTag(Events.EVENTS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      out.writeUInt32NoTag(size);
      if (branch != 0) {
        out.writeInt32(Event.BRANCH_FIELD_NUMBER, branch);
      }
      if (verb.getNumber() != 0) {
        out.writeEnum(Event.VERB_FIELD_NUMBER, verb.getNumber());
      }
      if (digest != 0) {
        out.writeFixed32(Event.DIGEST_FIELD_NUMBER, digest);
      }
      if (!subject.isEmpty()) {
        out.writeString(Event.SUBJECT_FIELD_NUMBER, subject);
      }
      details.writeTo(out);
      if (millis != 0) {
        out.writeInt64(Event.RECORDED_WALL_MILLIS_FIELD_NUMBER, millis);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("an event is larger than it said", e);
    }
    count++;
  }

  public void add(Event event) {
    add(0, Event.Verb.MATCH, 0, "", 0, event);
  }

  public int count() {
    return count;
  }

  public ByteString toByteString() {
    return ByteString.copyFrom(bytes, 0, size());
  }

  private int size() {
    return bytes.length - out.spaceLeft();
  }

  private void makeRoom(int more) {
    if (out.spaceLeft() < more) {
      int size = size();
      bytes = Arrays.copyOf(bytes, Math.max(size + more, Math.max(INITIAL_BYTES, 2 * size)));
      out = CodedOutputStream.newInstance(bytes, size, bytes.length - size);
    }
  }
}
