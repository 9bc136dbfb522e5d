package dev.fermata.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.List;

/** Detects whether a client begins with the HTTP/2 preface, and then removes itself. */
final class ProtocolDetector extends ByteToMessageDecoder {
  private static final ByteBuf PREFACE = Http2CodecUtil.connectionPrefaceBuf();

  private final Runnable ifSo;
  private final Runnable ifNot;

  ProtocolDetector(Runnable ifSo, Runnable ifNot) {
    this.ifSo = ifSo;
    this.ifNot = ifNot;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> unused) {
    int length = Math.min(bytes.readableBytes(), PREFACE.readableBytes());
    if (!ByteBufUtil.equals(PREFACE, 0, bytes, bytes.readerIndex(), length)) {
      ifNot.run();
      context.pipeline().remove(this);
    } else if (length == PREFACE.readableBytes()) {
      ifSo.run();
      context.pipeline().remove(this);
    }
  }
}
