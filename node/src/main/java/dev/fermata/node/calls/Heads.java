package dev.fermata.node.calls;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderValues.APPLICATION_JSON;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.fermata.core.port.Outside.Post;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** What comes before the body in the requests to one service, in both versions of HTTP. */
final class Heads {
  private static final AsciiString KEY = AsciiString.of("idempotency-key");
  private static final AsciiString WORKFLOW = AsciiString.of("fermata-workflow");
  private static final AsciiString TOKEN = AsciiString.of("fermata-reply-token");
  private static final AsciiString TRACE = AsciiString.of("traceparent");

  final Target target;
  private final AsciiString scheme;
  private final AsciiString authority;
  private final String constantText;
  private final AsciiString[] constantFields;

  /** Most services have one operation. */
  private String lastOperation = "";

  private AsciiString lastPath;

  Heads(Target target, List<ServiceHeaders.Header> credentials) {
    this.target = target;
    this.scheme = (target.secure() ? HttpScheme.HTTPS : HttpScheme.HTTP).name();
    this.authority = AsciiString.of(target.authority());
    this.lastPath = AsciiString.of(target.pathOf(lastOperation));
    var text = new StringBuilder("Host: " + authority + "\r\nContent-Type: application/json\r\n");
    var fields = new ArrayList<>(List.of(CONTENT_TYPE, APPLICATION_JSON));
    for (var header : credentials) {
      text.append(header.name()).append(": ").append(header.value()).append("\r\n");
      fields.add(AsciiString.of(header.name().toLowerCase(Locale.ROOT)));
      fields.add(AsciiString.of(header.value()));
    }
    this.constantText = text.toString();
    this.constantFields = fields.toArray(AsciiString[]::new);
  }

  /** Credentials stay out of HPACK's table for secrecy, and the rest since they would churn it. */
  static boolean isUnindexed(CharSequence name, CharSequence value) {
    return !PseudoHeaderName.hasPseudoHeaderFormat(name)
        && !AsciiString.contentEquals(CONTENT_TYPE, name);
  }

  /** For HTTP/1.1. */
  byte[] text(Post post) {
    var trace =
        post.trace().isEmpty() ? "" : "traceparent: " + Target.printable(post.trace()) + "\r\n";
    return ("POST "
            + pathOf(post)
            + " HTTP/1.1\r\n"
            + constantText
            + trace
            + "Idempotency-Key: "
            + post.idempotencyKey()
            + "\r\nFermata-Workflow: "
            + Target.printable(post.workflow())
            + "\r\nFermata-Reply-Token: "
            + post.replyToken()
            + "\r\nContent-Length: "
            + post.body().size()
            + "\r\n\r\n")
        .getBytes(US_ASCII);
  }

  /** For HTTP/2. */
  Http2Headers fields(Post post) {
    int at = constantFields.length;
    var fields = Arrays.copyOf(constantFields, at + (post.trace().isEmpty() ? 8 : 10));
    at = put(fields, at, KEY, post.idempotencyKey());
    at = put(fields, at, WORKFLOW, Target.printable(post.workflow()));
    at = put(fields, at, TOKEN, post.replyToken());
    at = put(fields, at, CONTENT_LENGTH, Integer.toString(post.body().size()));
    if (!post.trace().isEmpty()) {
      put(fields, at, TRACE, Target.printable(post.trace()));
    }
    return ReadOnlyHttp2Headers.clientHeaders(
        false, HttpMethod.POST.asciiName(), pathOf(post), scheme, authority, fields);
  }

  private static int put(AsciiString[] fields, int at, AsciiString name, String value) {
    fields[at] = name;
    fields[at + 1] = new AsciiString(value.getBytes(US_ASCII), false);
    return at + 2;
  }

  private AsciiString pathOf(Post post) {
    if (!post.operation().equals(lastOperation)) {
      lastOperation = post.operation();
      lastPath = AsciiString.of(target.pathOf(lastOperation));
    }
    return lastPath;
  }
}
