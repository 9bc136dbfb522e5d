package dev.fermata.node.storage;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.fermata.replication.disk.Change;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;

/**
 * Appends batches to the newest segment. Each batch begins on a new block, so a torn write cannot
 * harm an acknowledged batch. For one thread at a time.
 */
final class SegmentWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final byte[] PADDING = new byte[DirectIo.BLOCK_BYTES];

  private record Placed(long at, List<Change> changes) {}

  private final DirectIo io;
  private final LogIndex index;
  private final LogFrame.Encoder encoder = new LogFrame.Encoder();
  private final ByteBuffer buffer = DirectIo.buffer(Arena.ofAuto(), BUFFER_BYTES);
  private LogSegment segment;
  private FileChannel file;
  private long bufferAt;
  private long batch;

  /** The segment's file must exist. */
  SegmentWriter(DirectIo io, LogIndex index, LogSegment first, long lastBatch) throws IOException {
    this.io = io;
    this.index = index;
    this.batch = lastBatch;
    segment = first;
    file = io.open(first.path, WRITE);
    index.add(first);
  }

  LogSegment segment() {
    return segment;
  }

  void moveTo(LogSegment next) throws IOException {
    file.close();
    segment = next;
    file = io.open(next.path, WRITE);
    bufferAt = 0;
    index.add(next);
  }

  /** Returns the number of bytes written, once the changes are durable and readable. */
  long append(List<Change> changes) throws IOException {
    batch++;
    var frames = new ArrayList<Placed>(1);
    for (int from = 0, to = 0; from < changes.size(); from = to) {
      for (long bytes = 0; to < changes.size() && bytes < LogFrame.TARGET_BYTES; to++) {
        bytes += LogFrame.bytesOf(changes.get(to));
      }
      var frame =
          new LogFrame(batch, frames.size(), to == changes.size(), changes.subList(from, to));
      frames.add(new Placed(bufferAt + buffer.position(), frame.changes()));
      put(encoder.encode(segment.tag, frame));
    }
    buffer.put(PADDING, 0, (int) DirectIo.alignUp(buffer.position()) - buffer.position());
    writeBuffer();
    file.force(false);
    long written = bufferAt - segment.length;
    segment.length = bufferAt;
    frames.forEach(frame -> index.apply(segment, frame.at, frame.changes));
    return written;
  }

  private void put(ByteBuffer frame) throws IOException {
    while (frame.remaining() > buffer.remaining()) {
      int count = buffer.remaining();
      buffer.put(frame.slice(frame.position(), count));
      frame.position(frame.position() + count);
      writeBuffer();
    }
    buffer.put(frame);
  }

  private void writeBuffer() throws IOException {
    buffer.flip();
    while (buffer.hasRemaining()) {
      bufferAt += file.write(buffer, bufferAt);
    }
    buffer.clear();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
