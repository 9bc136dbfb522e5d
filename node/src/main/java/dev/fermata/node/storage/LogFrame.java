package dev.fermata.node.storage;

import dev.fermata.replication.disk.Change;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * A group of log changes, compressed and checksummed together. One sync writes one batch, as one or
 * more frames. A frame begins with its segment's random tag, so that old data in a reused file is
 * not mistaken for a frame, and so that a reader can find the next frame after damage.
 *
 * @param batch the batch's number, counted over the whole log
 * @param part the frame's number within the batch
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
record LogFrame(long batch, int part, boolean last, List<Change> changes) {
  /** A frame ends with the change that takes it past this size, since it is read and lost whole. */
  static final int TARGET_BYTES = 64 << 10;

  /** Tag, checksum, stored and plain size, batch, part, flags. The checksum covers what follows. */
  static final int HEADER_BYTES = 33;

  private static final int CHECKSUM_AT = 8;
  private static final int SIZE_AT = 12;
  private static final byte LAST = 1;
  private static final byte PUT = 1;
  private static final byte DELETE = 2;
  private static final byte DELETE_RANGE = 3;
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  /** Its size before compression. */
  static int bytesOf(Change change) {
    return 1
        + switch (change) {
          case Change.Put(var key, var value) -> 2 * Integer.BYTES + key.length + value.size();
          case Change.Delete(var key) -> Integer.BYTES + key.length;
          case Change.DeleteRange(var from, var to) -> 2 * Integer.BYTES + from.length + to.length;
        };
  }

  /** Returns the frame size that this header claims. The header is not verified yet. */
  static long sizeIn(ByteBuffer header) {
    return HEADER_BYTES + Integer.toUnsignedLong(header.getInt(SIZE_AT));
  }

  /** Whether the buffer's array, up to its limit, is an undamaged frame with this tag. */
  static boolean isIntact(long tag, ByteBuffer frame) {
    return frame.getLong(0) == tag
        && frame.getInt(CHECKSUM_AT) == checksum(frame.array(), frame.limit());
  }

  /** Decodes a frame. Returns null if the tag is wrong or the bytes are damaged. */
  static @Nullable LogFrame decode(long tag, ByteBuffer frame) {
    if (!isIntact(tag, frame)) {
      return null;
    }
    var in = frame.position(SIZE_AT);
    int storedBytes = in.getInt();
    var plain = new byte[in.getInt()];
    try {
      LZ4.safeDecompressor().decompress(in.array(), HEADER_BYTES, storedBytes, plain, 0);
    } catch (LZ4Exception _) {
      return null;
    }
    return new LogFrame(in.getLong(), in.getInt(), in.get() == LAST, parse(ByteBuffer.wrap(plain)));
  }

  private static List<Change> parse(ByteBuffer in) {
    var changes = new ArrayList<Change>();
    while (in.hasRemaining()) {
      changes.add(
          switch (in.get()) {
            case PUT -> new Change.Put(take(in), take(in));
            case DELETE -> new Change.Delete(take(in));
            case DELETE_RANGE -> new Change.DeleteRange(take(in), take(in));
            default -> throw new IllegalStateException("The log was written by a newer version.");
          });
    }
    return changes;
  }

  private static byte[] take(ByteBuffer in) {
    var bytes = new byte[in.getInt()];
    in.get(bytes);
    return bytes;
  }

  private static int checksum(byte[] frame, int length) {
    var crc = new CRC32C();
    crc.update(frame, SIZE_AT, length - SIZE_AT);
    return (int) crc.getValue();
  }

  /** Encodes frames for one thread, in buffers that it keeps. */
  static final class Encoder {
    private static final int KEPT_BYTES = 1 << 20;

    private final byte[] usualPlain = new byte[KEPT_BYTES];
    private final byte[] usualFrame = new byte[frameBytesFor(KEPT_BYTES)];

    /** The result is valid until the next call. */
    ByteBuffer encode(long tag, LogFrame frame) {
      int size = 0;
      for (var change : frame.changes) {
        size += bytesOf(change);
      }
      var plain = ByteBuffer.wrap(size <= KEPT_BYTES ? usualPlain : new byte[size]);
      frame.changes.forEach(change -> put(plain, change));
      var bytes = size <= KEPT_BYTES ? usualFrame : new byte[frameBytesFor(size)];
      int stored = LZ4.fastCompressor().compress(plain.array(), 0, size, bytes, HEADER_BYTES);
      var out = ByteBuffer.wrap(bytes, 0, HEADER_BYTES + stored);
      out.putLong(tag).putInt(0).putInt(stored).putInt(size);
      out.putLong(frame.batch).putInt(frame.part).put(frame.last ? LAST : 0);
      return out.putInt(CHECKSUM_AT, checksum(bytes, out.limit())).rewind();
    }

    private static void put(ByteBuffer out, Change change) {
      switch (change) {
        case Change.Put(var key, var value) ->
            value.appendTo(put(out.put(PUT), key).putInt(value.size()));
        case Change.Delete(var key) -> put(out.put(DELETE), key);
        case Change.DeleteRange(var from, var to) -> put(put(out.put(DELETE_RANGE), from), to);
      }
    }

    private static ByteBuffer put(ByteBuffer out, byte[] bytes) {
      return out.putInt(bytes.length).put(bytes);
    }

    private static int frameBytesFor(int plainBytes) {
      return HEADER_BYTES + LZ4.fastCompressor().maxCompressedLength(plainBytes);
    }
  }
}
