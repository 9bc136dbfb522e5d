package dev.fermata.stubs;

import com.google.protobuf.ByteString;
import dev.fermata.http.Request;
import dev.fermata.http.Response;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.io.IOException;
import java.util.List;

/** Collects the body of each request on one event loop, and then passes the request on. */
record RequestAggregator(EventLoop loop, Handler clerk) implements Request.Handler {
  /** Answers a request, on that loop. What it throws is the client's mistake. */
  interface Handler {
    void serve(Request request, byte[] body, EventLoop loop) throws IOException;
  }

  static void respond(Request request, int status, String json) {
    var body = ByteString.copyFromUtf8(json);
    request.respond(new Response(status, HttpHeaderValues.APPLICATION_JSON, List.of(), body));
  }

  @Override
  public Request.Body begin(Request request) {
    return new Request.Body() {
      private ByteString body = ByteString.EMPTY;

      @Override
      public void add(ByteBuf chunk) {
        body = body.concat(ByteString.copyFrom(chunk.nioBuffer()));
      }

      @Override
      public void end() {
        try {
          clerk.serve(request, body.toByteArray(), loop);
        } catch (IOException e) {
          var why = ByteString.copyFromUtf8(String.valueOf(e.getMessage()));
          request.respond(new Response(400, HttpHeaderValues.TEXT_PLAIN, List.of(), why));
        }
      }
    };
  }

  @Override
  public void refuse(Request request, int status) {
    respond(request, status, "");
  }
}
