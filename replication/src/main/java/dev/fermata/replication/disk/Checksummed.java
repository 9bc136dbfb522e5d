package dev.fermata.replication.disk;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Puts a checksum and the format's version in front of a record. */
public final class Checksummed {
  /**
   * The record format. Format 1 is refused: its replicas saved different bytes, so no diff would
   * fit.
   */
  private static final byte VERSION = 2;

  private static final int VERSION_AT = Integer.BYTES;
  static final int RECORD_AT = VERSION_AT + 1;

  private Checksummed() {}

  public static byte[] seal(MessageLite record) {
    return new Value.Sealed(record).toArray();
  }

  static void seal(MessageLite record, byte[] out, int at) {
    int size = record.getSerializedSize();
    try {
      record.writeTo(CodedOutputStream.newInstance(out, at + RECORD_AT, size));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out[at + VERSION_AT] = VERSION;
    ByteBuffer.wrap(out).putInt(at, checksum(out, at, RECORD_AT + size));
  }

  /**
   * Parses a peer's record without copying its bytes. Null if it is damaged or of another format.
   */
  public static <T> @Nullable T openInPlace(ByteString sealed, Parser<T> parser) {
    if (sealed.size() < RECORD_AT || sealed.byteAt(VERSION_AT) != VERSION) {
      return null;
    }
    var bytes = sealed.asReadOnlyByteBuffer();
    int checksum = bytes.getInt();
    var crc = new CRC32C();
    crc.update(bytes);
    if (checksum != (int) crc.getValue()) {
      return null;
    }
    var in = sealed.substring(RECORD_AT).newCodedInput();
    in.enableAliasing(true);
    try {
      return parser.parseFrom(in);
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  /** The record, or null if it is missing or damaged. Another format stops the node. */
  public static <T> @Nullable T open(byte @Nullable [] sealed, Parser<T> parser) {
    if (sealed == null
        || sealed.length < RECORD_AT
        || ByteBuffer.wrap(sealed).getInt() != checksum(sealed, 0, sealed.length)) {
      return null;
    }
    if (sealed[VERSION_AT] != VERSION) {
      throw new IllegalStateException(
          "Found a record of format %d, but this build reads only format %d. Nothing was changed. Run the version of Fermata that wrote it."
              .formatted(sealed[VERSION_AT], VERSION));
    }
    try {
      return parser.parseFrom(sealed, RECORD_AT, sealed.length - RECORD_AT);
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  private static int checksum(byte[] bytes, int at, int length) {
    var crc = new CRC32C();
    crc.update(bytes, at + VERSION_AT, length - VERSION_AT);
    return (int) crc.getValue();
  }
}
