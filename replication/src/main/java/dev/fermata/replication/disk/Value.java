package dev.fermata.replication.disk;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;

/**
 * Immutable bytes on their way to a disk. They are copied or encoded once, by the disk's thread,
 * straight into its buffer.
 */
public sealed interface Value {
  int size();

  /** Appends the bytes to a buffer that has an array. */
  void appendTo(ByteBuffer out);

  default byte[] toArray() {
    byte[] bytes = new byte[size()];
    appendTo(ByteBuffer.wrap(bytes));
    return bytes;
  }

  record Plain(ByteString bytes) implements Value {
    @Override
    public int size() {
      return bytes.size();
    }

    @Override
    public void appendTo(ByteBuffer out) {
      bytes.copyTo(out);
    }
  }

  /** A record as {@link Checksummed#open} reads it. */
  record Sealed(MessageLite record) implements Value {
    @Override
    public int size() {
      return Checksummed.RECORD_AT + record.getSerializedSize();
    }

    @Override
    public void appendTo(ByteBuffer out) {
      Checksummed.seal(record, out.array(), out.arrayOffset() + out.position());
      out.position(out.position() + size());
    }
  }
}
