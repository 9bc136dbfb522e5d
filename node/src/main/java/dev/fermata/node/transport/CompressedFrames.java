package dev.fermata.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * The frames of one write as a single frame, whose body is their length and an LZ4 block. Log
 * entries and diffs shrink to about a third.
 */
final class CompressedFrames {
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  /** A shorter write fits one segment as it is. */
  private static final int MIN_BYTES = 1 << 10;

  /** Bounds the time and the memory that one frame costs. */
  private static final int MAX_BYTES = 16 << 20;

  /** LZ4 can do no better. */
  private static final long MAX_RATIO = 255;

  private CompressedFrames() {}

  /** Takes over a heap buffer of whole frames, and returns it or a shorter one. */
  static ByteBuf ifShorter(ByteBuf frames) {
    int length = frames.readableBytes();
    if (length < MIN_BYTES || length > MAX_BYTES) {
      return frames;
    }
    var compressor = LZ4.fastCompressor();
    var packed = frames.alloc().heapBuffer();
    int start =
        Frame.begin(
            packed, Frame.Kind.COMPRESSED, Integer.BYTES + compressor.maxCompressedLength(length));
    packed.writeInt(length);
    int from = frames.arrayOffset() + frames.readerIndex();
    int to = packed.arrayOffset() + packed.writerIndex();
    int written =
        compressor.compress(
            frames.array(), from, length, packed.array(), to, packed.writableBytes());
    Frame.end(packed.writerIndex(packed.writerIndex() + written), start);
    boolean isShorter = packed.readableBytes() < length;
    (isShorter ? frames : packed).release();
    return isShorter ? packed : frames;
  }

  static ByteBuf expand(byte[] body) throws ProtocolException {
    int packed = body.length - Integer.BYTES;
    int length = packed > 0 ? ByteBuffer.wrap(body).getInt() : 0;
    if (length <= 0 || length > Math.min(MAX_BYTES, MAX_RATIO * packed)) {
      throw new ProtocolException("it sent compressed frames of length " + length);
    }
    var frames = new byte[length];
    try {
      int read = LZ4.safeDecompressor().decompress(body, Integer.BYTES, packed, frames, 0);
      return Unpooled.wrappedBuffer(frames, 0, read);
    } catch (LZ4Exception _) {
      throw new ProtocolException("it sent compressed frames that are not LZ4");
    }
  }
}
