package dev.fermata.node.storage;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.function.IntConsumer;

/**
 * Reads a file with direct I/O, where the file system allows that. The page cache would hide damage
 * on the disk, and a scrub would evict pages that the node needs.
 */
final class UncachedInput extends InputStream {
  private static final int ALIGNMENT = 64 << 10;

  private final FileChannel channel;
  private final ByteBuffer buffer;
  private final IntConsumer afterRead;
  private boolean atEnd;

  /** {@code afterRead} is given the size of each read of the disk, and may block. */
  UncachedInput(Path file, ByteBuffer buffer, IntConsumer afterRead) throws IOException {
    this.channel = open(file);
    this.buffer = buffer.limit(0);
    this.afterRead = afterRead;
  }

  static ByteBuffer newBuffer() {
    return ByteBuffer.allocateDirect(9 * ALIGNMENT).alignedSlice(ALIGNMENT);
  }

  private static FileChannel open(Path file) throws IOException {
    try {
      // The JDK exports this option, but the compiler warns of any mention of its package.
      var direct = Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT");
      return FileChannel.open(file, READ, (OpenOption) direct.get(null));
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException _) {
      return FileChannel.open(file, READ);
    }
  }

  private boolean fill() throws IOException {
    if (!buffer.hasRemaining() && !atEnd) {
      channel.read(buffer.clear());
      atEnd = buffer.hasRemaining();
      afterRead.accept(buffer.flip().limit());
    }
    return buffer.hasRemaining();
  }

  @Override
  public int read() throws IOException {
    return fill() ? Byte.toUnsignedInt(buffer.get()) : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!fill()) {
      return -1;
    }
    int count = Math.min(length, buffer.remaining());
    buffer.get(into, offset, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
