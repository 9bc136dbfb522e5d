package dev.fermata.node.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;

/** Gathers the bodies of one lane's requests, within a bound for each and a bound for all. */
final class Intake {
  private static final long MOST_GATHERED_BYTES = 128 << 20;

  /** Most clients read no response until they have sent all, so a refused body is heard out. */
  private static final long MOST_DISCARDED_BYTES = 256 << 20;

  private long gatheredBytes;

  void gather(HttpServerRequest request, Route route, Exchange exchange) {
    var body = new Body(request, route, exchange);
    request.handler(body::add).endHandler(_ -> body.end()).exceptionHandler(_ -> body.cut());
    if ("100-continue".equalsIgnoreCase(request.getHeader(HttpHeaders.EXPECT))) {
      var _ = request.response().writeContinue();
    }
  }

  private final class Body {
    private final HttpServerRequest request;
    private final Route route;
    private final Exchange exchange;
    private ByteString bytes = ByteString.EMPTY;
    private long length;
    private boolean dropped;
    private boolean handled;

    Body(HttpServerRequest request, Route route, Exchange exchange) {
      this.request = request;
      this.route = route;
      this.exchange = exchange;
    }

    void add(Buffer chunk) {
      length += chunk.length();
      if (length > MOST_DISCARDED_BYTES) {
        hangUp();
      } else if (length > route.mostBodyBytes() || gatheredBytes > MOST_GATHERED_BYTES) {
        drop();
      } else if (!dropped) {
        gatheredBytes += chunk.length();
        bytes = bytes.concat(UnsafeByteOperations.unsafeWrap(chunk.getBytes()));
      }
    }

    void end() {
      if (length > route.mostBodyBytes()) {
        int mebibytes = route.mostBodyBytes() >> 20;
        exchange.refuse(new Problem(413, "The body may have " + mebibytes + " MiB at most."));
      } else if (dropped) {
        exchange.refuse(new Problem(429, "This node is receiving too much at once."));
      } else {
        var whole = bytes;
        drop();
        handled = true;
        exchange.handle(whole, route.handler());
      }
    }

    void cut() {
      if (!handled) {
        drop();
        exchange.refuse(new Problem(400, "The body did not arrive whole."));
      }
    }

    private void drop() {
      dropped = true;
      gatheredBytes -= bytes.size();
      bytes = ByteString.EMPTY;
    }

    private void hangUp() {
      end();
      var _ =
          request.version() == HttpVersion.HTTP_2
              ? request.response().reset(0)
              : request.connection().close();
    }
  }
}
