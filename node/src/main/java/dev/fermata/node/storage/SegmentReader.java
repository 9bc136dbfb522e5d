package dev.fermata.node.storage;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the frames of one segment, as far as it was written when this was made. For one thread. */
final class SegmentReader implements AutoCloseable {
  private static final int WINDOW_BYTES = 256 << 10;

  final LogSegment segment;
  final long length;

  private final FileChannel file;
  private final IntConsumer afterRead;
  private final Arena arena = Arena.ofConfined();
  private final ByteBuffer window = DirectIo.buffer(arena, WINDOW_BYTES).limit(0);
  private ByteBuffer copy = ByteBuffer.allocate(0);
  private long windowAt;
  private long frameAt = -1;
  private long frameEnd;
  private @Nullable LogFrame frame;

  /** {@code afterRead} is given the size of each read of the disk, and may block. */
  SegmentReader(DirectIo io, LogSegment segment, IntConsumer afterRead) throws IOException {
    this.segment = segment;
    this.length = segment.length;
    this.afterRead = afterRead;
    try {
      this.file = io.openToRead(segment.path);
    } catch (IOException e) {
      arena.close();
      throw e;
    }
  }

  /** Returns the frame at this position, or null if no intact frame begins there. */
  @Nullable LogFrame frameAt(long position) throws IOException {
    if (position != frameAt) {
      var bytes = bytesOfFrameAt(position);
      frame = bytes == null ? null : LogFrame.decode(segment.tag, bytes);
      frameAt = position;
      frameEnd = position + (bytes == null ? 0 : bytes.limit());
    }
    return frame;
  }

  /** Verifies the frame at this position, without decompressing it. */
  boolean hasIntactFrameAt(long position) throws IOException {
    var bytes = bytesOfFrameAt(position);
    return bytes != null && LogFrame.isIntact(segment.tag, bytes);
  }

  private @Nullable ByteBuffer bytesOfFrameAt(long position) throws IOException {
    var header = read(position, LogFrame.HEADER_BYTES);
    return header == null ? null : read(position, LogFrame.sizeIn(header));
  }

  /** Where the frame that was read last ends. */
  long frameEnd() {
    return frameEnd;
  }

  /** Returns the first position from {@code from} on that holds the segment's tag, or -1. */
  long findTag(long from) throws IOException {
    long at = from;
    while (cover(at, Long.BYTES)) {
      int index = (int) (at - windowAt);
      for (int end = window.limit() - Long.BYTES; index <= end; index++) {
        if (window.getLong(index) == segment.tag) {
          return windowAt + index;
        }
      }
      at = windowAt + index;
    }
    return -1;
  }

  /** The result is valid until the next call. */
  private @Nullable ByteBuffer read(long position, long size) throws IOException {
    if (size > Math.min(length - position, Integer.MAX_VALUE - WINDOW_BYTES)) {
      return null;
    }
    if (copy.capacity() < size) {
      copy = ByteBuffer.allocate((int) size);
    }
    for (int done = 0; done < size; ) {
      if (!cover(position + done, 1)) {
        return null;
      }
      int index = (int) (position + done - windowAt);
      int count = Math.min((int) size - done, window.limit() - index);
      window.get(index, copy.array(), done, count);
      done += count;
    }
    return copy.clear().limit((int) size);
  }

  /** Loads these few bytes into the window, and returns whether the file has them. */
  private boolean cover(long position, int size) throws IOException {
    if (position + size > length) {
      return false;
    }
    if (position < windowAt || position + size > windowAt + window.limit()) {
      windowAt = position - position % DirectIo.BLOCK_BYTES;
      window.clear().limit((int) Math.min(WINDOW_BYTES, DirectIo.alignUp(length) - windowAt));
      try {
        // A read may return less than there is. After a partial block, the file has ended.
        int count;
        do {
          count = file.read(window, windowAt + window.position());
        } while (count > 0 && count % DirectIo.BLOCK_BYTES == 0 && window.hasRemaining());
      } finally {
        window.flip();
      }
      afterRead.accept(window.limit());
    }
    return position + size <= windowAt + window.limit();
  }

  @Override
  public void close() throws IOException {
    try (arena) {
      file.close();
    }
  }
}
