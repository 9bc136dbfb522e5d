package dev.fermata.core.rpc;

import dev.fermata.core.port.timing.RpcTimings;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Redirect;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A server on this lane, and the requests that it has yet to answer. */
final class HostedServer {

  /**
   * The advised delay begins at this rate, and is longest at twice that. With a packet for each
   * request and response, a small machine's network is then saturated, long before its lane is.
   */
  private static final int BUSY_REQUESTS_PER_SECOND = 3_000;

  private final Server server;
  private final HotChannels hotChannels;
  private final BiConsumer<String, Packet.Builder> send;
  private final Map<Asker, Open> open = new LinkedHashMap<>();
  private int served;
  private int advisedDelayMillis;

  /** Where a request's answer goes. Those of a request and of its repeats are equal. */
  interface Asker {
    void answer(Response response);

    void redirect(Redirect redirect);
  }

  /** An asker on another lane or node. */
  private final class Sender implements Asker {
    private final String node;
    private final int lane;
    private final long id;
    private final boolean batched;
    private final int delayMillis;
    private int copies;

    Sender(String node, Packet request) {
      this.node = node;
      this.lane = request.getReplyLane();
      this.id = request.getId();
      this.batched = request.getBatched();
      this.copies = request.getCopies();
      this.delayMillis =
          Math.max(
              Math.clamp(request.getDelayMillis(), 0, RpcTimings.MAX_ADVISED_DELAY_MILLIS),
              Math.clamp(
                  request.getResponseDelayMillis(), 0, RpcTimings.MAX_RESPONSE_DELAY_MILLIS));
    }

    @Override
    public void answer(Response response) {
      var body = Packet.newBuilder().setResponse(response).setBatched(batched).setCopies(copies);
      send(body.setDelayMillis(delayMillis).setAdvisedDelayMillis(advisedDelayMillis));
    }

    @Override
    public void redirect(Redirect redirect) {
      send(Packet.newBuilder().setRedirect(redirect));
    }

    private void send(Packet.Builder body) {
      send.accept(node, body.setLane(lane).setId(id));
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Sender it && id == it.id && lane == it.lane && node.equals(it.node);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(id);
    }
  }

  private final class Open implements Consumer<Response> {
    private final Asker asker;
    private final boolean isPrepare;
    private HotChannels.@Nullable Load load;

    Open(Asker asker, boolean isPrepare) {
      this.asker = asker;
      this.isPrepare = isPrepare;
    }

    @Override
    public void accept(Response response) {
      if (open.remove(asker, this)) {
        end();
        var advised = load == null ? response : load.advising(response);
        asker.answer(
            server.holdsOutput() ? advised.toBuilder().setHoldsOutput(true).build() : advised);
      }
    }

    void end() {
      if (load != null) {
        load.end(isPrepare);
      }
    }
  }

  HostedServer(Server server, HotChannels hotChannels, BiConsumer<String, Packet.Builder> send) {
    this.server = server;
    this.hotChannels = hotChannels;
    this.send = send;
  }

  /**
   * Serves a request. A copy of one that is still open shares its answer, so that slowness does not
   * add load.
   */
  void serve(String node, Packet packet) {
    serve(new Sender(node, packet), packet.getRequest());
  }

  void serve(Asker asker, Request request) {
    var reply = new Open(asker, request.getSpace().hasPrepare());
    var earlier = open.putIfAbsent(asker, reply);
    if (earlier == null) {
      served++;
      reply.load = hotChannels.begin(request.getSpace());
      server.serve(request, reply);
    } else if (earlier.asker instanceof Sender first && asker instanceof Sender copy) {
      first.copies |= copy.copies;
    }
  }

  /** Returns the requests a second since the last call, and bases its advice on them. */
  int takeRate(long sinceMillis) {
    int rate = (int) (1_000L * served / sinceMillis);
    served = 0;
    long excess = Math.clamp(rate - BUSY_REQUESTS_PER_SECOND, 0, BUSY_REQUESTS_PER_SECOND);
    advisedDelayMillis =
        (int) (RpcTimings.MAX_ADVISED_DELAY_MILLIS * excess / BUSY_REQUESTS_PER_SECOND);
    return rate;
  }

  int unanswered() {
    return open.size();
  }

  /** Redirects all unanswered requests, so that their senders look for the next leader. */
  void close() {
    var deposed = Redirect.newBuilder().setDeposed(true).build();
    open.keySet().forEach(asker -> asker.redirect(deposed));
    open.values().forEach(Open::end);
    open.clear();
  }
}
