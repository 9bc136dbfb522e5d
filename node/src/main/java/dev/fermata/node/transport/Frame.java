package dev.fermata.node.transport;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.fermata.core.port.Formats;
import dev.fermata.core.schema.Packet;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The unit of the peer protocol: a version, a kind, the body's length, the body, and a CRC32C of
 * all those.
 */
record Frame(Kind kind, byte[] body) {
  /** Ordinals are on the wire: add kinds at the end. */
  enum Kind {
    HELLO,
    PACKET,
    /** A keep-alive, sent in reply to packets when there is nothing else to send. */
    KEEP_ALIVE,
    /** The sender will send no more, and nothing was lost. */
    BYE,
    /** See {@link CompressedFrames}. */
    COMPRESSED
  }

  static final int MAX_HELLO_BYTES = 2 << 10;
  static final int MAX_PACKET_BYTES = 32 << 20;

  /** No text protocol begins with a byte that has these. */
  private static final int HIGH_BITS = 0xf0;

  /** It is the same in all later releases, which name their formats in the hello. */
  private static final byte VERSION = (byte) (HIGH_BITS | Formats.FIRST_ROLLING);

  private static final int HEAD_BYTES = 6;
  private static final Kind[] KINDS = Kind.values();

  /**
   * Parses the body. Replication messages, which carry most bytes, alias the frame's buffer. Other
   * packets are copied, since a small part that is kept for long would retain the whole frame.
   */
  Packet packet() throws IOException {
    var in = UnsafeByteOperations.unsafeWrap(body).newCodedInput();
    in.enableAliasing(isReplication());
    return Packet.parseFrom(in);
  }

  private boolean isReplication() throws IOException {
    var fields = CodedInputStream.newInstance(body);
    int tag = fields.readTag();
    while (tag != 0
        && WireFormat.getTagFieldNumber(tag) < Packet.REPLICATION_FIELD_NUMBER
        && fields.skipField(tag)) {
      tag = fields.readTag();
    }
    return WireFormat.getTagFieldNumber(tag) == Packet.REPLICATION_FIELD_NUMBER;
  }

  static void write(ByteBuf heap, Kind kind) {
    write(heap, kind, Empty.getDefaultInstance());
  }

  static void write(ByteBuf heap, Kind kind, MessageLite body) {
    int length = body.getSerializedSize();
    int start = begin(heap, kind, length);
    int at = heap.arrayOffset() + heap.writerIndex();
    try {
      body.writeTo(CodedOutputStream.newInstance(heap.array(), at, length));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    end(heap.writerIndex(heap.writerIndex() + length), start);
  }

  /** Writes a head, makes room for a body of up to this length, and returns the frame's start. */
  static int begin(ByteBuf heap, Kind kind, int maxLength) {
    int start = heap.ensureWritable(HEAD_BYTES + maxLength + Integer.BYTES).writerIndex();
    heap.writeByte(VERSION).writeByte(kind.ordinal()).writeInt(0);
    return start;
  }

  /** Completes a frame whose body has been written. */
  static void end(ByteBuf heap, int start) {
    int length = heap.writerIndex() - start - HEAD_BYTES;
    heap.setInt(start + HEAD_BYTES - Integer.BYTES, length);
    var checksum = new CRC32C();
    checksum.update(heap.array(), heap.arrayOffset() + start, HEAD_BYTES + length);
    heap.writeInt((int) checksum.getValue());
  }

  private static String whyNotSpoken(int version) {
    return version >= HIGH_BITS && (byte) version < VERSION
        ? Directory.whyNotAPeer("an earlier")
        : "it does not speak this version of Fermata's peer protocol";
  }

  /** Reads the next frame, or returns null if it is incomplete. Nothing is allocated until then. */
  static @Nullable Frame read(ByteBuf in, int maxBytes) throws ProtocolException {
    if (in.isReadable() && in.getByte(in.readerIndex()) != VERSION) {
      throw new ProtocolException(whyNotSpoken(in.getUnsignedByte(in.readerIndex())));
    }
    if (in.readableBytes() < HEAD_BYTES) {
      return null;
    }
    int kind = in.getUnsignedByte(in.readerIndex() + 1);
    int length = in.getInt(in.readerIndex() + 2);
    if (kind >= KINDS.length || length < 0 || length > maxBytes) {
      throw new ProtocolException("it sent a frame of kind " + kind + " and length " + length);
    }
    if (in.readableBytes() < HEAD_BYTES + length + Integer.BYTES) {
      return null;
    }
    var head = new byte[HEAD_BYTES];
    var body = new byte[length];
    in.readBytes(head).readBytes(body);
    var checksum = new CRC32C();
    checksum.update(head);
    checksum.update(body);
    if (in.readInt() != (int) checksum.getValue()) {
      throw new ProtocolException("a frame from it was damaged");
    }
    return new Frame(KINDS[kind], body);
  }
}
