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

/** All that one turn says on a connection, which leaves in one write when the turn ends. */
public final class WriteBuffer {
  private static final int USUAL_BYTES = 8 << 10;
  private static final WriteBufferWaterMark FULL = new WriteBufferWaterMark(512 << 10, 1 << 20);

  /** Bodies wait for room, but nothing else does: a peer that never reads could fill the memory. */
  private static final long MAX_BACKLOG_BYTES = 32 << 20;

  private final Channel channel;
  private final ConnectionLoop loop;
  private final @Nullable ObjLongConsumer<ChannelFuture> onWrite;
  private final Runnable write = this::flush;
  private @Nullable ByteBuf gathered;
  private boolean parting;

  public WriteBuffer(Channel channel, ConnectionLoop loop) {
    this(channel, loop, null);
  }

  /**
   * @param onWrite is told of every write and its size
   */
  WriteBuffer(
      Channel channel, ConnectionLoop loop, @Nullable ObjLongConsumer<ChannelFuture> onWrite) {
    this.onWrite = onWrite;
    this.channel = channel;
    this.loop = loop;
    channel.config().setWriteBufferWaterMark(FULL);
  }

  /** Where to say something. It is good until the current task ends. */
  public ByteBuf buffer() {
    if (gathered == null) {
      gathered = channel.alloc().ioBuffer(USUAL_BYTES);
      loop.last(write);
    }
    return gathered;
  }

  public void add(ByteString bytes) {
    if (!bytes.isEmpty()) {
      buffer().writeBytes(bytes.asReadOnlyByteBuffer());
    }
  }

  /** Whether more may be said now. If not, the channel tells when it has become writable again. */
  boolean hasRoom() {
    if (gathered != null && gathered.readableBytes() > FULL.high()) {
      var full = gathered;
      gathered = null;
      write(full);
    }
    return channel.isWritable();
  }

  public boolean isOpen() {
    return !parting && channel.isActive();
  }

  /** Closes the connection at once. What the socket will take of the last words still goes. */
  public void hangUp() {
    parting = true;
    flush();
    var _ = channel.close();
  }

  /** Closes the connection once all that was said has left. */
  void part() {
    if (!parting) {
      parting = true;
      loop.last(this::closeWhenWritten);
    }
  }

  private void closeWhenWritten() {
    flush();
    var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  private void write(ByteBuf bytes) {
    if (onWrite == null) {
      // A failure goes to the pipeline, whose last handler hangs up.
      var _ = channel.write(bytes, channel.voidPromise());
    } else {
      int size = bytes.readableBytes();
      onWrite.accept(
          channel.write(bytes).addListener(ChannelFutureListener.CLOSE_ON_FAILURE), size);
    }
  }

  /** Writes what has gathered, without waiting for the end of the turn. */
  void flush() {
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
