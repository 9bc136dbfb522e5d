package dev.fermata.core.rpc;

import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Redirect;
import dev.fermata.core.schema.Response;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A server on this lane, and the requests that it has yet to answer. */
final class HostedServer {
  private final Server server;
  private final BiConsumer<String, Packet> send;
  private final Map<Asker, Open> open = new LinkedHashMap<>();

  private int served;

  private record Asker(String node, int lane, long id) {}

  private final class Open implements Consumer<Response> {
    private final Asker asker;
    private final boolean batched;

    Open(Asker asker, boolean batched) {
      this.asker = asker;
      this.batched = batched;
    }

    @Override
    public void accept(Response response) {
      if (open.remove(asker, this)) {
        answer(Packet.newBuilder().setResponse(response).setBatched(batched));
      }
    }

    void answer(Packet.Builder body) {
      send.accept(asker.node, body.setLane(asker.lane).setId(asker.id).build());
    }
  }

  HostedServer(Server server, BiConsumer<String, Packet> send) {
    this.server = server;
    this.send = send;
  }

  /**
   * Serves a request. Drops a retry of one that is still open, so that slowness does not add load.
   */
  void serve(String node, Packet packet) {
    var asker = new Asker(node, packet.getReplyLane(), packet.getId());
    var reply = new Open(asker, packet.getBatched());
    if (open.putIfAbsent(asker, reply) == null) {
      served++;
      server.serve(packet.getRequest(), reply);
    }
  }

  /** How many requests the server has received since this was last called. */
  int takeServedCount() {
    int count = served;
    served = 0;
    return count;
  }

  int unanswered() {
    return open.size();
  }

  /** Redirects all unanswered requests, so that their senders look for the next leader. */
  void close() {
    var deposed = Redirect.newBuilder().setDeposed(true).build();
    open.values().forEach(reply -> reply.answer(Packet.newBuilder().setRedirect(deposed)));
    open.clear();
  }
}
