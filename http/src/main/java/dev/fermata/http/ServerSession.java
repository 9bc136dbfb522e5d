package dev.fermata.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.EXPECT;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_HEADER_LIST_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.HTTP_UPGRADE_STREAM_ID;
import static io.netty.handler.codec.http2.Http2Error.NO_ERROR;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Error.REFUSED_STREAM;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static io.netty.handler.codec.http2.Http2Exception.streamError;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** The end of an HTTP/2 connection that answers. */
final class ServerSession extends Session {
  /** So that all of a client's waits can share one connection. */
  private static final int MOST_STREAMS = 200_000;

  /** Responses are held until the client lets them go, which it need never do. */
  private static final long MOST_UNSENT_BYTES = 128 << 20;

  private static final Http2Headers CONTINUE =
      ReadOnlyHttp2Headers.serverHeaders(false, HttpResponseStatus.CONTINUE.codeAsText());

  private final Request.Handler handler;
  private int lastId;

  ServerSession(Outbox outbox, Request.Handler handler) {
    super(outbox, (name, _) -> CONTENT_LENGTH.contentEquals(name));
    this.handler = handler;
  }

  /** Greets the client, and returns the handler that reads what follows its preface. */
  ChannelHandler start() {
    return greet(
        new Http2Settings()
            .maxConcurrentStreams(MOST_STREAMS)
            .maxHeaderListSize(DEFAULT_HEADER_LIST_SIZE));
  }

  /** The stream for the response to a whole request that came over HTTP/1.1, with an upgrade. */
  Request inherit(String method, Http2Settings settings) throws Http2Exception {
    adopt(settings);
    var asked = accept(HTTP_UPGRADE_STREAM_ID);
    asked.method = method;
    asked.begun = true;
    asked.heardAll = true;
    return asked;
  }

  @Override
  @Nullable Stream stranger(int id) throws Http2Exception {
    if (id % 2 == 0) {
      throw connectionError(PROTOCOL_ERROR, "a client's streams have odd numbers");
    }
    if (id <= lastId) {
      return null;
    }
    if (size() >= MOST_STREAMS) {
      throw streamError(id, REFUSED_STREAM, "too many streams are open");
    }
    return accept(id);
  }

  private Asked accept(int id) {
    var asked = new Asked();
    enter(id, asked);
    lastId = id;
    return asked;
  }

  @Override
  int lastAccepted() {
    return lastId;
  }

  @Override
  void refuse(int id, Http2Exception fault) {
    if (fault instanceof Http2Exception.HeaderListSizeException && id > lastId) {
      var asked = accept(id);
      handler.refuse(asked, HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE.code());
      asked.hangUp();
    } else {
      super.refuse(id, fault);
    }
  }

  private final class Asked extends Stream implements Request {
    private String method = "";
    private String target = "";
    private Http2Headers headers = EmptyHttp2Headers.INSTANCE;
    private Body body = Body.IGNORED;
    private boolean answered;

    @Override
    protected boolean begin(Http2Headers first) {
      if (first.method() == null || first.path() == null || first.status() != null) {
        return false;
      }
      method = first.method().toString();
      target = first.path().toString();
      headers = first;
      body = handler.begin(this);
      if (!answered && first.contains(EXPECT, HttpHeaderValues.CONTINUE, true)) {
        sayHeaders(this, CONTINUE, false);
      }
      return true;
    }

    @Override
    protected void add(ByteBuf chunk) {
      body.add(chunk);
    }

    @Override
    protected void end() {
      takeBody().end();
      headers = EmptyHttp2Headers.INSTANCE;
    }

    @Override
    protected void broke(String why) {
      takeBody().cut();
    }

    private Body takeBody() {
      var taken = body;
      body = Body.IGNORED;
      return taken;
    }

    @Override
    public String method() {
      return method;
    }

    @Override
    public String target() {
      return target;
    }

    @Override
    public @Nullable String header(AsciiString lowerCaseName) {
      var value = headers.get(lowerCaseName);
      return value == null ? null : value.toString();
    }

    @Override
    public @Nullable String authority() {
      var authority = headers.authority();
      return authority == null ? header(HOST) : authority.toString();
    }

    @Override
    public void respond(Response response) {
      answered = true;
      if (outflow.unsentBytes() > MOST_UNSENT_BYTES) {
        reset(this, Http2Error.ENHANCE_YOUR_CALM);
        takeBody().cut();
      } else if (isOpen(this)) {
        say(this, response.fields(), method.equals("HEAD") ? ByteString.EMPTY : response.body());
      }
    }

    @Override
    public void hangUp() {
      reset(this, NO_ERROR);
      takeBody().cut();
    }
  }
}
