package dev.fermata.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Error.STREAM_CLOSED;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static io.netty.handler.codec.http2.Http2Exception.streamError;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder.SensitivityDetector;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.List;

/**
 * The client side of an HTTP/2 connection. It never retries a request. Netty reads the frames and
 * encodes the headers. A stream stays in the table until both directions have ended, or it fails.
 */
public final class ClientSession extends Http2FrameAdapter {
  /**
   * The limit on a response's headers. Cookies and security policies often exceed Netty's 8 KiB.
   */
  public static final int MAX_HEADER_BYTES = 64 << 10;

  /**
   * Bodies are consumed as they arrive and are bounded by their readers, so this never runs out.
   */
  private static final int STREAM_WINDOW_BYTES = 1 << 30;

  private static final int WINDOW_BYTES = 16 << 20;

  private static final int REQUESTS_FOR_A_RESET = 8;

  final WriteBuffer writeBuffer;
  final FrameWriter frames;
  final FlowController flowController;
  private final IntObjectMap<Stream> streams = new IntObjectHashMap<>();
  private final Runnable onSettings;
  private final int firstBytes;
  private int takenBytes;
  private long maxStreams = Long.MAX_VALUE;
  private int nextId = 1;
  private boolean receivedGoAway;
  private boolean ignoresAStream;
  private int abandoned;
  private int cutOffAfter;

  /** For a session that takes all bodies as fast as they come. */
  public ClientSession(
      WriteBuffer writeBuffer, SensitivityDetector unindexed, Runnable onSettings) {
    this(writeBuffer, unindexed, STREAM_WINDOW_BYTES, onSettings);
  }

  /**
   * Sends nothing until it is {@linkplain #start started}.
   *
   * @param unindexed the headers to keep out of HPACK's table: secrets, and values used only once
   * @param firstBytes how much of a body the server may send before {@link #readOn}
   * @param onSettings runs whenever the server's settings arrive
   */
  public ClientSession(
      WriteBuffer writeBuffer, SensitivityDetector unindexed, int firstBytes, Runnable onSettings) {
    this.firstBytes = firstBytes;
    this.writeBuffer = writeBuffer;
    this.frames = new FrameWriter(writeBuffer, unindexed);
    this.flowController = new FlowController(writeBuffer, frames, this::sentAll);
    this.onSettings = onSettings;
  }

  /** Sends the connection preface, and returns the handler that reads the server's frames. */
  public ChannelHandler start() {
    writeBuffer.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    frames.settings(
        new Http2Settings()
            .pushEnabled(false)
            .maxHeaderListSize(MAX_HEADER_BYTES)
            .initialWindowSize(firstBytes));
    frames.widenWindow(WINDOW_BYTES - DEFAULT_WINDOW_SIZE);
    return new FrameReader(this);
  }

  /** Whether no stream can be opened any more: after GOAWAY, closing, or running out of ids. */
  public boolean isSpent() {
    return receivedGoAway || ignoresAStream || nextId < 0 || !writeBuffer.isOpen();
  }

  public boolean hasRoom() {
    return !isSpent() && size() < maxStreams;
  }

  public int requestCount() {
    return nextId >>> 1;
  }

  /** How many requests the server accepted before a GOAWAY that refused others; 0 if none did. */
  public int cutOffAfter() {
    return cutOffAfter;
  }

  /** Must be called a few times a second, or a body may wait for ever for a wider window. */
  public void sendOverdueSlivers() {
    flowController.sendOverdueSlivers();
  }

  /** Sends a ping, which a live server answers even when its responses are slow. */
  public void ping() {
    frames.ping();
  }

  public void send(Stream stream, Http2Headers headers, ByteString body) {
    stream.id = nextId;
    streams.put(nextId, stream);
    nextId += 2;
    sendRequest(stream, headers, body);
  }

  /** Lets the server send the rest of a body. It may be called once for a stream. */
  public void readOn(Stream stream) {
    widen(stream, STREAM_WINDOW_BYTES - firstBytes);
  }

  /** Lets the server send so much more of a body. */
  public void widen(Stream stream, int bytes) {
    if (bytes > 0 && firstBytes < STREAM_WINDOW_BYTES && isOpen(stream) && !stream.receivedAll) {
      frames.widenWindow(stream.id, bytes);
    }
  }

  public int size() {
    return streams.size();
  }

  public List<Stream> streams() {
    return List.copyOf(streams.values());
  }

  private boolean isOpen(Stream stream) {
    return streams.containsKey(stream.id);
  }

  /** Sends a request's headers and body. */
  private void sendRequest(Stream stream, Http2Headers headers, ByteString body) {
    if (sendHeaders(stream, headers, body.isEmpty())) {
      if (body.isEmpty()) {
        sentAll(stream);
      } else {
        flowController.send(stream, body);
      }
    }
  }

  private boolean sendHeaders(Stream stream, Http2Headers headers, boolean last) {
    try {
      frames.headers(stream.id, headers, last);
      return true;
    } catch (Http2Exception tablesOutOfStep) {
      writeBuffer.hangUp();
      return false;
    }
  }

  private void sentAll(Stream stream) {
    stream.sentAll = true;
    if (stream.receivedAll) {
      streams.remove(stream.id);
    }
  }

  /** Resets a stream, unless it is over. The stream gets no callback. */
  public void reset(Stream stream, Http2Error why) {
    if (forget(stream)) {
      frames.reset(stream.id, why);
    }
  }

  /**
   * Gives a stream up, with no callback. Servers such as Tomcat end a connection that has too many
   * resets, with all its other streams. So beyond a few, the response is only ignored, and the
   * session takes no more requests.
   */
  public void abandon(Stream stream) {
    if (!stream.unsent.isEmpty() || ++abandoned <= 1 + requestCount() / REQUESTS_FOR_A_RESET) {
      reset(stream, Http2Error.CANCEL);
    } else if (forget(stream)) {
      ignoresAStream = true;
    }
  }

  private void breakOff(Stream stream, String why) {
    if (forget(stream)) {
      stream.broke(why);
    }
  }

  /** Handles a refusal. If the response has already begun, it counts as a failure instead. */
  private void decline(Stream stream, String why) {
    if (stream.begun) {
      breakOff(stream, why);
    } else if (forget(stream)) {
      stream.declined(why);
    }
  }

  private boolean forget(Stream stream) {
    boolean wasOpen = streams.remove(stream.id) != null;
    if (wasOpen) {
      flowController.drop(stream);
    }
    return wasOpen;
  }

  /** Resets one stream after the server broke the protocol on it. */
  void refuse(int id, Http2Exception fault) {
    frames.reset(id, fault.error());
    var stream = streams.get(id);
    if (stream != null) {
      breakOff(stream, String.valueOf(fault.getMessage()));
    }
  }

  /** Sends GOAWAY, and closes the connection. */
  public void goAway(Http2Error why) {
    frames.goAway(0, why);
    writeBuffer.hangUp();
  }

  void breakAll(String why) {
    streams().forEach(stream -> breakOff(stream, why));
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context, int id, Http2Headers headers, int padding, boolean last)
      throws Http2Exception {
    var stream = streams.get(id);
    if (stream == null || (!stream.begun && !last && isInterim(headers))) {
      return;
    }
    if (stream.receivedAll) {
      throw streamError(id, STREAM_CLOSED, "headers came after the end");
    }
    if (!stream.begun) {
      stream.begun = true;
      stream.owedBytes = declaredLength(id, headers);
      if (!stream.begin(headers)) {
        throw streamError(id, PROTOCOL_ERROR, "the headers were malformed");
      }
    } else if (!last) {
      throw streamError(id, PROTOCOL_ERROR, "headers came in the middle of a body");
    }
    if (last) {
      receivedAll(stream);
    }
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int id,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean last)
      throws Http2Exception {
    onHeadersRead(context, id, headers, padding, last);
  }

  private static boolean isInterim(Http2Headers headers) {
    var status = headers.status();
    return status != null && status.length() == 3 && status.charAt(0) == '1';
  }

  private static long declaredLength(int id, Http2Headers headers) throws Http2Exception {
    var text = headers.get(CONTENT_LENGTH);
    long length = text == null ? -1 : HeaderNumbers.parse(text);
    if (text != null && length < 0) {
      throw streamError(id, PROTOCOL_ERROR, "the content-length was no number");
    }
    return length;
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean last)
      throws Http2Exception {
    int length = data.readableBytes();
    took(length + padding);
    var stream = streams.get(id);
    if (stream == null) {
      return 0;
    }
    if (!stream.begun || stream.receivedAll) {
      throw streamError(id, stream.begun ? STREAM_CLOSED : PROTOCOL_ERROR, "data came out of turn");
    }
    if (stream.owedBytes >= 0 && (stream.owedBytes -= length) < 0) {
      throw streamError(id, PROTOCOL_ERROR, "the body was longer than its content-length");
    }
    stream.add(data);
    if (last) {
      receivedAll(stream);
    } else {
      widen(stream, padding); // Otherwise padding could use up the first bytes.
    }
    return 0;
  }

  private void took(int bytes) {
    takenBytes += bytes;
    if (takenBytes > WINDOW_BYTES / 2) {
      frames.widenWindow(takenBytes);
      takenBytes = 0;
    }
  }

  private void receivedAll(Stream stream) throws Http2Exception {
    if (!isOpen(stream)) {
      return;
    }
    if (stream.owedBytes > 0) {
      throw streamError(stream.id, PROTOCOL_ERROR, "the body was shorter than its content-length");
    }
    stream.receivedAll = true;
    if (stream.sentAll) {
      streams.remove(stream.id);
    }
    stream.end();
  }

  @Override
  public void onRstStreamRead(ChannelHandlerContext context, int id, long error)
      throws Http2Exception {
    var stream = streams.get(id);
    if (stream != null && error == Http2Error.REFUSED_STREAM.code()) {
      decline(stream, "the stream was refused");
    } else if (stream != null) {
      breakOff(stream, "the stream was reset with error " + error);
    }
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
      throws Http2Exception {
    frames.settingsAck();
    if (settings.headerTableSize() != null) {
      frames.limitHeaderTable(settings.headerTableSize());
    }
    if (settings.initialWindowSize() != null) {
      flowController.setInitialWindow(settings.initialWindowSize(), streams.values());
    }
    if (settings.maxConcurrentStreams() != null) {
      maxStreams = settings.maxConcurrentStreams();
    }
    onSettings.run();
  }

  @Override
  public void onGoAwayRead(ChannelHandlerContext context, int lastId, long error, ByteBuf debug) {
    receivedGoAway = true;
    for (var stream : streams()) {
      if (stream.id > lastId) {
        cutOffAfter = (lastId + 1) / 2;
        decline(stream, "the server went away without taking the request");
      }
    }
  }

  @Override
  public void onWindowUpdateRead(ChannelHandlerContext context, int id, int bytes)
      throws Http2Exception {
    var stream = streams.get(id);
    if (id == 0) {
      flowController.widen(bytes);
    } else if (stream != null) {
      flowController.widen(stream, bytes);
    }
  }

  @Override
  public void onPingRead(ChannelHandlerContext context, long data) {
    frames.pingAck(data);
  }

  @Override
  public void onPushPromiseRead(
      ChannelHandlerContext context, int id, int promised, Http2Headers headers, int padding)
      throws Http2Exception {
    throw connectionError(PROTOCOL_ERROR, "nothing may be pushed");
  }
}
