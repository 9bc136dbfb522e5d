package dev.fermata.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.HTTP_UPGRADE_PROTOCOL_NAME;
import static io.netty.handler.codec.http2.Http2CodecUtil.HTTP_UPGRADE_SETTINGS_HEADER;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTING_ENTRY_LENGTH;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http2.Http2Settings;
import java.nio.ByteBuffer;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** The h2c upgrade from HTTP/1.1. Without TLS, the JDK's client has no other way to use HTTP/2. */
final class Upgrade {
  private static final byte[] ACCEPTANCE =
      "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: h2c\r\n\r\n"
          .getBytes(US_ASCII);

  private Upgrade() {}

  /** Returns the client's settings, or null if it has not made a valid upgrade request. */
  static @Nullable Http2Settings offeredIn(HttpHeaders headers) {
    if (!headers.containsValue(HttpHeaderNames.UPGRADE, HTTP_UPGRADE_PROTOCOL_NAME, true)) {
      return null;
    }
    var text = headers.get(HTTP_UPGRADE_SETTINGS_HEADER);
    if (text == null) {
      return null;
    }
    try {
      var entries = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
      var settings = new Http2Settings();
      while (entries.remaining() >= SETTING_ENTRY_LENGTH) {
        settings.put(entries.getChar(), Long.valueOf(Integer.toUnsignedLong(entries.getInt())));
      }
      return entries.hasRemaining() ? null : settings;
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  static void accept(WriteBuffer writeBuffer) {
    writeBuffer.buffer().writeBytes(ACCEPTANCE);
  }
}
