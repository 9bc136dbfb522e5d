package dev.fermata.node.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.admission.Holdings;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.http.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Buffers the request bodies of one lane, with a limit for each body and one for the total. A whole
 * request is then charged to the budget of open requests until it is answered. Bodies beyond the
 * total may borrow from the first half of that budget. After that, those that have stalled longest
 * are dropped, so they cannot starve others.
 */
final class BodyAggregator {
  /** About what an open request keeps in this node, besides its target and its body. */
  private static final int REQUEST_OVERHEAD_BYTES = 2 << 10;

  /** A refused body is read and discarded up to this size: most clients send all before reading. */
  private static final long MAX_DISCARDED_BYTES = 256 << 20;

  /** The incomplete bodies, ordered by when they last grew, oldest first. */
  private final SequencedSet<Body> unfinished = new LinkedHashSet<>();

  private final long maxGatheredBytes;
  private final MemoryBudget.Account openRequests;
  private final Holdings<Principal> senders;
  private long gatheredBytes;

  BodyAggregator(
      long maxGatheredBytes, MemoryBudget.Account openRequests, Holdings<Principal> senders) {
    this.senders = senders;
    this.maxGatheredBytes = maxGatheredBytes;
    this.openRequests = openRequests;
  }

  Request.Body gather(Request request, Route route, Exchange exchange) {
    return new Body(request, route, exchange);
  }

  private long borrowedBytes() {
    return Math.max(0, gatheredBytes - maxGatheredBytes);
  }

  private void addGathered(long bytes) {
    long before = borrowedBytes();
    gatheredBytes += bytes;
    if (borrowedBytes() != before) {
      openRequests.add(borrowedBytes() - before);
    }
  }

  private void dropWhatHasNoRoom() {
    while (borrowedBytes() > 0 && openRequests.isHalfSpent()) {
      unfinished.getFirst().drop();
    }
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
        addGathered(chunk.readableBytes());
        bytes = bytes.concat(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(chunk)));
        unfinished.addLast(this);
        dropWhatHasNoRoom();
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
        handle(whole);
      }
    }

    private void handle(ByteString whole) {
      if (!route.isLiveness()) {
        long cost = (long) REQUEST_OVERHEAD_BYTES + request.target().length() + whole.size();
        dropWhatHasNoRoom();
        // Any room will do, so that no request is too large to be served ever.
        if (openRequests.isSpent() && !senders.isBelowItsPart(exchange.principal(), openRequests)) {
          exchange.refuse(new Problem(429, "This node holds too many open requests."));
          return;
        }
        charge(cost);
        exchange.onResponse(_ -> charge(-cost));
      }
      exchange.arrived(whole, route.handler());
    }

    private void charge(long cost) {
      openRequests.add(cost);
      senders.add(exchange.principal(), cost);
    }

    @Override
    public void cut() {
      drop();
      exchange.reject(new Problem(400, "The body did not arrive whole."));
    }

    @Override
    public void timedOut() {
      drop();
      exchange.refuse(new Problem(408, "The rest of the body did not arrive in time."));
    }

    private void drop() {
      dropped = true;
      unfinished.remove(this);
      addGathered(-bytes.size());
      bytes = ByteString.EMPTY;
    }
  }
}
