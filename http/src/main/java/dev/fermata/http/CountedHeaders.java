package dev.fermata.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.function.LongConsumer;

/**
 * Makes the headers of HTTP/1.1 requests, limits their number and reports their size as they are
 * decoded. Netty limits only their bytes on the wire, and a tiny header takes forty times that.
 */
record CountedHeaders(DefaultHttpHeadersFactory rules, LongConsumer onBytes)
    implements HttpHeadersFactory {
  /** About as many as HTTP/2 lets into its 8 KiB. */
  private static final int MAX_HEADERS = 256;

  @Override
  public HttpHeaders newHeaders() {
    return new DefaultHttpHeaders(rules.getNameValidator(), rules.getValueValidator()) {
      @Override
      public HttpHeaders add(CharSequence name, Object value) {
        if (size() >= MAX_HEADERS) {
          throw new TooLongHttpHeaderException("There are over " + MAX_HEADERS + " headers.");
        }
        onBytes.accept(Connection.bytesOf(name, value.toString()));
        return super.add(name, value);
      }
    };
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }
}
