package dev.fermata.node.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.http.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Buffers the request bodies of one lane, with a limit for each body and one for the total. At the
 * total limit it drops the bodies that have stalled longest, so they cannot starve others.
 */
final class BodyAggregator {
  private static final long MAX_GATHERED_BYTES = 128 << 20;

  /** A refused body is read and discarded up to this size: most clients send all before reading. */
  private static final long MAX_DISCARDED_BYTES = 256 << 20;

  /** The incomplete bodies, ordered by when they last grew, oldest first. */
  private final SequencedSet<Body> unfinished = new LinkedHashSet<>();

  private long gatheredBytes;

  Request.Body gather(Request request, Route route, Exchange exchange) {
    return new Body(request, route, exchange);
  }

  private final class Body implements Request.Body {
    private final Request request;
    private final Route route;
    private final Exchange exchange;
    private ByteString bytes = ByteString.EMPTY;
    private long length;
    private boolean dropped;

    Body(Request request, Route route, Exchange exchange) {
      this.request = request;
      this.route = route;
      this.exchange = exchange;
    }

    @Override
    public void add(ByteBuf chunk) {
      length += chunk.readableBytes();
      if (length > MAX_DISCARDED_BYTES) {
        end();
        request.hangUp();
      } else if (length > route.maxBodyBytes()) {
        drop();
      } else if (!dropped) {
        gatheredBytes += chunk.readableBytes();
        bytes = bytes.concat(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(chunk)));
        unfinished.addLast(this);
        while (gatheredBytes > MAX_GATHERED_BYTES) {
          unfinished.getFirst().drop();
        }
      }
    }

    @Override
    public void end() {
      if (length > route.maxBodyBytes()) {
        int mebibytes = route.maxBodyBytes() >> 20;
        exchange.refuse(new Problem(413, "The body may have " + mebibytes + " MiB at most."));
      } else if (dropped) {
        exchange.refuse(new Problem(429, "This node is receiving too much at once."));
      } else {
        var whole = bytes;
        drop();
        exchange.handle(whole, route.handler());
      }
    }

    @Override
    public void cut() {
      drop();
      exchange.refuse(new Problem(400, "The body did not arrive whole."));
    }

    @Override
    public void timedOut() {
      drop();
      exchange.refuse(new Problem(408, "The rest of the body did not arrive in time."));
    }

    private void drop() {
      dropped = true;
      unfinished.remove(this);
      gatheredBytes -= bytes.size();
      bytes = ByteString.EMPTY;
    }
  }
}
