package dev.fermata.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.WriteBufferWaterMark;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Collects a connection's output during a turn, and sends it in one write when the turn ends. */
public final class WriteBuffer {
  private static final int INITIAL_BYTES = 8 << 10;
  static final WriteBufferWaterMark FULL = new WriteBufferWaterMark(512 << 10, 1 << 20);

  /**
   * Closes the connection beyond this. Only bodies wait for room, so other output needs a bound.
   */
  private static final long MAX_BACKLOG_BYTES = 32 << 20;

  private final Channel channel;
  private final ConnectionLoop loop;
  private final @Nullable ObjLongConsumer<ChannelFuture> onWrite;
  private final Runnable write = this::flush;
  private @Nullable ByteBuf gathered;
  private boolean closing;

  public WriteBuffer(Channel channel, ConnectionLoop loop) {
    this(channel, loop, null);
  }

  /**
   * @param onWrite is called with every write and its size
   */
  WriteBuffer(
      Channel channel, ConnectionLoop loop, @Nullable ObjLongConsumer<ChannelFuture> onWrite) {
    this.onWrite = onWrite;
    this.channel = channel;
    this.loop = loop;
    channel.config().setWriteBufferWaterMark(FULL);
  }

  /** Returns the buffer to write to. It is valid until the current task ends. */
  public ByteBuf buffer() {
    if (gathered == null) {
      gathered = channel.alloc().ioBuffer(INITIAL_BYTES);
      loop.last(write);
    }
    return gathered;
  }

  public void add(ByteString bytes) {
    if (!bytes.isEmpty()) {
      bytes.asReadOnlyByteBufferList().forEach(buffer()::writeBytes);
    }
  }

  /**
   * Writes a large buffer at once, so that it is counted. Thousands of connections may get a large
   * response in one turn.
   */
  void flushIfLarge() {
    if (gathered != null && gathered.readableBytes() > 2 * INITIAL_BYTES) {
      flush();
    }
  }

  /** Whether more may be written now. If not, the channel signals when it is writable again. */
  boolean hasRoom() {
    if (gathered != null && gathered.readableBytes() > FULL.high()) {
      var full = gathered;
      gathered = null;
      write(full);
    }
    return channel.isWritable();
  }

  public boolean isOpen() {
    return !closing && channel.isActive();
  }

  /** Closes the connection at once, after writing as much as the socket accepts. */
  public void hangUp() {
    closing = true;
    flush();
    var _ = channel.close();
  }

  /** Closes the connection once all output has been written. */
  void closeAfterWrites() {
    if (!closing) {
      closing = true;
      loop.last(this::closeWhenWritten);
    }
  }

  private void closeWhenWritten() {
    flush();
    var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  private void write(ByteBuf bytes) {
    if (onWrite == null) {
      // A failure goes to the pipeline, whose last handler closes the connection.
      var _ = channel.write(bytes, channel.voidPromise());
    } else {
      int size = bytes.readableBytes();
      onWrite.accept(
          channel.write(bytes).addListener(ChannelFutureListener.CLOSE_ON_FAILURE), size);
    }
  }

  /** Writes the buffer now, without waiting for the end of the turn. */
  public void flush() {
    var bytes = gathered;
    gathered = null;
    if (bytes != null) {
      if (channel.bytesBeforeWritable() > MAX_BACKLOG_BYTES) {
        var _ = channel.close();
      }
      write(bytes);
    }
    channel.flush();
  }
}
