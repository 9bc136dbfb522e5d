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
 *
 * <p>A sync that lengthens the file also writes the file system's metadata, which takes two or
 * three more disk operations. So while batches are small, a write at the end of the file is
 * followed by zeros, and the next batches only overwrite those.
 */
final class SegmentWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final byte[] PADDING = new byte[DirectIo.BLOCK_BYTES];

  /** Above this mean size of a batch, the zeros would be more bytes than the metadata they save. */
  private static final int SMALL_BATCH_BYTES = 2 * DirectIo.BLOCK_BYTES;

  /** The weight of the latest batch in that mean. */
  private static final double WEIGHT = 1.0 / 16;

  private record Placed(long at, List<Change> changes) {}

  private final DirectIo io;
  private final LogIndex index;
  private final LogFrame.Encoder encoder = new LogFrame.Encoder();
  private final ByteBuffer buffer = DirectIo.buffer(Arena.ofAuto(), BUFFER_BYTES);
  private final int zeroBlocks;
  private volatile LogSegment segment;
  private FileChannel file;
  private long fileBytes;
  private double meanBatchBytes;
  private long bufferAt;
  private long batch;

  /**
   * The segment's file must exist.
   *
   * @param zeroBytes how far the file is lengthened beyond a small batch, in whole blocks
   */
  SegmentWriter(DirectIo io, LogIndex index, LogSegment first, long lastBatch, int zeroBytes)
      throws IOException {
    this.zeroBlocks = zeroBytes / DirectIo.BLOCK_BYTES;
    this.io = io;
    this.index = index;
    this.batch = lastBatch;
    segment = first;
    file = io.open(first.path, WRITE);
    fileBytes = file.size();
    index.add(first);
  }

  /** Any thread may ask. */
  LogSegment segment() {
    return segment;
  }

  /** Changes nothing if the file cannot be opened. */
  void moveTo(LogSegment next) throws IOException {
    var opened = io.open(next.path, WRITE);
    file.close();
    segment = next;
    file = opened;
    fileBytes = file.size();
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
    long end = bufferAt + buffer.position();
    meanBatchBytes += WEIGHT * (end - segment.length - meanBatchBytes);
    if (end > fileBytes && meanBatchBytes <= SMALL_BATCH_BYTES) {
      for (int block = 0; block < zeroBlocks && buffer.hasRemaining(); block++) {
        buffer.put(PADDING);
      }
    }
    writeBuffer();
    file.force(false);
    long written = bufferAt - segment.length;
    fileBytes = Math.max(fileBytes, bufferAt);
    bufferAt = end;
    segment.length = end;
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
