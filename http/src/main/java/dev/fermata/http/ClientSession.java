package dev.fermata.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_HEADER_LIST_SIZE;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder.SensitivityDetector;
import io.netty.handler.codec.http2.Http2Settings;
import org.jspecify.annotations.Nullable;

/** The end of an HTTP/2 connection that asks. It never asks anything twice. */
public final class ClientSession extends Session {
  private final Runnable onSettings;
  private long mostStreams = Long.MAX_VALUE;
  private int nextId = 1;
  private boolean dismissed;
  private int cutOffAfter;

  /**
   * Says nothing until it is {@linkplain #start started}.
   *
   * @param unindexed the headers that must stay out of the table: secret ones, and those seen once
   * @param onSettings is run whenever the server has said how many streams it takes
   */
  public ClientSession(Outbox outbox, SensitivityDetector unindexed, Runnable onSettings) {
    super(outbox, unindexed);
    this.onSettings = onSettings;
  }

  /** Greets the server, and returns the handler that reads what it says. */
  public ChannelHandler start() {
    outbox.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    return greet(
        new Http2Settings().pushEnabled(false).maxHeaderListSize(DEFAULT_HEADER_LIST_SIZE));
  }

  /** It will never have room again. The ids have run out once they overflow. */
  public boolean isSpent() {
    return dismissed || nextId < 0 || !outbox.isOpen();
  }

  public boolean hasRoom() {
    return !isSpent() && size() < mostStreams;
  }

  public int asked() {
    return nextId >>> 1;
  }

  /** How many requests the server took before it left others untaken; 0 if it has not. */
  public int cutOffAfter() {
    return cutOffAfter;
  }

  /** Makes the server say something, however slow its answers are. */
  public void ping() {
    frames.ping();
  }

  public void ask(Stream stream, Http2Headers headers, ByteString body) {
    enter(nextId, stream);
    nextId += 2;
    say(stream, headers, body);
  }

  @Override
  @Nullable Stream stranger(int id) {
    return null;
  }

  @Override
  int lastAccepted() {
    return 0;
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
      throws Http2Exception {
    super.onSettingsRead(context, settings);
    if (settings.maxConcurrentStreams() != null) {
      mostStreams = settings.maxConcurrentStreams();
    }
    onSettings.run();
  }

  @Override
  public void onGoAwayRead(ChannelHandlerContext context, int lastId, long error, ByteBuf debug) {
    dismissed = true;
    for (var stream : streams()) {
      if (stream.id > lastId) {
        cutOffAfter = (lastId + 1) / 2;
        decline(stream, "the server went away without taking the request");
      }
    }
  }
}
