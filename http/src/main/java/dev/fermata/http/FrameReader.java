package dev.fermata.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.List;

/** The pipeline handler that decodes frames with Netty's reader and passes them to a session. */
final class FrameReader extends ByteToMessageDecoder {
  private final DefaultHttp2FrameReader reader =
      new DefaultHttp2FrameReader(
          new DefaultHttp2HeadersDecoder(true, ClientSession.MAX_HEADER_BYTES));
  private final ClientSession session;

  FrameReader(ClientSession session) {
    this.session = session;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> unused) {
    if (!session.writeBuffer.isOpen()) {
      bytes.skipBytes(bytes.readableBytes());
      return;
    }
    try {
      reader.readFrame(context, bytes, session);
    } catch (Http2Exception.StreamException fault) {
      session.refuse(fault.streamId(), fault);
    } catch (Http2Exception fault) {
      session.breakAll(String.valueOf(fault.getMessage()));
      session.goAway(fault.error());
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      session.flowController.resume();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    session.breakAll("the connection was closed");
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    reader.close();
    session.frames.close();
  }
}
