package dev.fermata.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.List;

/** A whole response. Its headers are not escaped, so they must never come from a client. */
public record Response(int status, CharSequence type, List<Header> headers, ByteString body) {
  /** A header, whose name is in lower case. */
  public record Header(String name, String value) {}

  /** Encodes the status line and headers for HTTP/1.1. */
  byte[] text(String connectionHeader) {
    var text = new StringBuilder(128).append("HTTP/1.1 ").append(status).append(' ');
    text.append(HttpResponseStatus.valueOf(status).reasonPhrase()).append("\r\n");
    for (var header : headers) {
      text.append(header.name()).append(": ").append(header.value()).append("\r\n");
    }
    text.append(connectionHeader).append("content-type: ").append(type.toString());
    text.append("\r\ncontent-length: ").append(body.size()).append("\r\n\r\n");
    return text.toString().getBytes(US_ASCII);
  }

  /** Builds the headers for HTTP/2. */
  Http2Headers fields() {
    var fields = new AsciiString[4 + 2 * headers.size()];
    int at = 0;
    fields[at++] = CONTENT_TYPE;
    fields[at++] = AsciiString.of(type);
    fields[at++] = CONTENT_LENGTH;
    fields[at++] = AsciiString.of(Integer.toString(body.size()));
    for (var header : headers) {
      fields[at++] = AsciiString.of(header.name());
      fields[at++] = AsciiString.of(header.value());
    }
    var code = HttpResponseStatus.valueOf(status).codeAsText();
    return ReadOnlyHttp2Headers.serverHeaders(false, code, fields);
  }
}
