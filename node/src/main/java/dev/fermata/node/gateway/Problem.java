package dev.fermata.node.gateway;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/**
 * An error response, as an RFC 9457 problem document. A 4xx means that nothing was changed, except
 * that a message may have been recorded.
 *
 * @param flag a further field that is true, for what the status alone does not tell a program
 */
record Problem(int status, String detail, @Nullable String flag) implements Authorization {
  Problem(int status, String detail) {
    this(status, detail, null);
  }

  static Problem of(Outcome.Why why, String detail) {
    return switch (why) {
      case INVALID -> new Problem(400, detail);
      case FORBIDDEN -> new Problem(403, detail);
      case NOT_FOUND -> new Problem(404, detail);
      case CONFLICT -> new Problem(409, detail);
      case GONE -> new Problem(410, detail);
      case UNANSWERED -> new Problem(410, detail, "recorded");
      case FORGOTTEN -> new Problem(410, detail, "forgotten");
      case OVERTAKEN -> new Problem(412, detail);
      case OVERLOADED -> new Problem(429, detail);
    };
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
          if (flag != null) {
            json.writeBooleanField(flag, true);
          }
        });
  }
}
