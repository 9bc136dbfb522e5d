package dev.fermata.node.gateway;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import io.netty.handler.codec.http.HttpResponseStatus;

/** An error response, as an RFC 9457 problem document. A 4xx means that nothing was changed. */
record Problem(int status, String detail) implements Authorization {
  static Problem of(Outcome.Why why, String detail) {
    int status =
        switch (why) {
          case INVALID -> 400;
          case FORBIDDEN -> 403;
          case NOT_FOUND -> 404;
          case CONFLICT -> 409;
          case GONE -> 410;
          case OVERTAKEN -> 412;
          case OVERLOADED -> 429;
        };
    return new Problem(status, detail);
  }

  boolean invitesRetry() {
    return status == 429 || status == 503;
  }

  ByteString document() {
    return Documents.object(
        json -> {
          json.writeStringField("type", "about:blank");
          json.writeStringField("title", HttpResponseStatus.valueOf(status).reasonPhrase());
          json.writeNumberField("status", status);
          json.writeStringField("detail", detail);
        });
  }
}
