package dev.fermata.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTING_ENTRY_LENGTH;
import static io.netty.handler.codec.http2.Http2Flags.ACK;
import static io.netty.handler.codec.http2.Http2Flags.END_HEADERS;
import static io.netty.handler.codec.http2.Http2Flags.END_STREAM;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder.SensitivityDetector;
import io.netty.handler.codec.http2.Http2Settings;

/**
 * Writes HTTP/2 frames into one buffer. Netty's writer makes two buffers and three promises each.
 */
final class FrameWriter implements AutoCloseable {
  /** The frame size that every peer must accept, whatever its settings. */
  static final int MAX_PAYLOAD_BYTES = DEFAULT_MAX_FRAME_SIZE;

  private static final int NO_FLAGS = 0;
  private static final int CONNECTION = 0;

  private final WriteBuffer writeBuffer;
  private final DefaultHttp2HeadersEncoder hpack;

  FrameWriter(WriteBuffer writeBuffer, SensitivityDetector unindexed) {
    this.writeBuffer = writeBuffer;
    this.hpack = new DefaultHttp2HeadersEncoder(unindexed, true);
  }

  void limitHeaderTable(long bytes) throws Http2Exception {
    hpack.maxHeaderTableSize(Math.min(bytes, DEFAULT_HEADER_TABLE_SIZE));
  }

  void headers(int stream, Http2Headers headers, boolean last) throws Http2Exception {
    int flags = last ? END_STREAM : NO_FLAGS;
    int start = writeBuffer.buffer().writerIndex();
    var out = begin(Http2FrameTypes.HEADERS, flags | END_HEADERS, stream, 0);
    hpack.encodeHeaders(stream, headers, out);
    int length = out.writerIndex() - start - FRAME_HEADER_LENGTH;
    if (length <= MAX_PAYLOAD_BYTES) {
      out.setMedium(start, length);
    } else {
      var block = ByteBufUtil.getBytes(out, start + FRAME_HEADER_LENGTH, length);
      out.writerIndex(start);
      inPieces(stream, flags, block);
    }
  }

  private void inPieces(int stream, int firstFlags, byte[] block) {
    for (int at = 0; at < block.length; at += MAX_PAYLOAD_BYTES) {
      int length = Math.min(block.length - at, MAX_PAYLOAD_BYTES);
      byte type = at == 0 ? Http2FrameTypes.HEADERS : Http2FrameTypes.CONTINUATION;
      int flags = at == 0 ? firstFlags : at + length == block.length ? END_HEADERS : NO_FLAGS;
      begin(type, flags, stream, length).writeBytes(block, at, length);
    }
  }

  void data(int stream, ByteString bytes, boolean last) {
    begin(Http2FrameTypes.DATA, last ? END_STREAM : NO_FLAGS, stream, bytes.size());
    writeBuffer.add(bytes);
  }

  void reset(int stream, Http2Error why) {
    begin(Http2FrameTypes.RST_STREAM, NO_FLAGS, stream, Integer.BYTES).writeInt((int) why.code());
  }

  void settings(Http2Settings settings) {
    int length = settings.size() * SETTING_ENTRY_LENGTH;
    var out = begin(Http2FrameTypes.SETTINGS, NO_FLAGS, CONNECTION, length);
    settings.forEach((key, value) -> out.writeChar(key).writeInt(value.intValue()));
  }

  void settingsAck() {
    begin(Http2FrameTypes.SETTINGS, ACK, CONNECTION, 0);
  }

  void ping() {
    begin(Http2FrameTypes.PING, NO_FLAGS, CONNECTION, Long.BYTES).writeLong(0);
  }

  void pingAck(long data) {
    begin(Http2FrameTypes.PING, ACK, CONNECTION, Long.BYTES).writeLong(data);
  }

  void widenWindow(int bytes) {
    widenWindow(CONNECTION, bytes);
  }

  void widenWindow(int stream, int bytes) {
    begin(Http2FrameTypes.WINDOW_UPDATE, NO_FLAGS, stream, Integer.BYTES).writeInt(bytes);
  }

  void goAway(int lastStream, Http2Error why) {
    begin(Http2FrameTypes.GO_AWAY, NO_FLAGS, CONNECTION, 2 * Integer.BYTES)
        .writeInt(lastStream)
        .writeInt((int) why.code());
  }

  private ByteBuf begin(byte type, int flags, int stream, int length) {
    return writeBuffer
        .buffer()
        .writeInt(length << Byte.SIZE | type)
        .writeByte(flags)
        .writeInt(stream);
  }

  @Override
  public void close() {
    hpack.close();
  }
}
