package dev.fermata.core.route;

import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Redirect;
import dev.fermata.core.schema.Response;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A server on this lane, and the requests that it has yet to answer. */
final class Hosted {
  private final Server server;
  private final BiConsumer<String, Packet> send;
  private final Set<Open> open = new LinkedHashSet<>();

  private final class Open implements Consumer<Response> {
    private final String node;
    private final int lane;
    private final long id;

    Open(String node, Packet request) {
      this.node = node;
      this.lane = request.getReplyLane();
      this.id = request.getId();
    }

    @Override
    public void accept(Response response) {
      if (open.remove(this)) {
        answer(Packet.newBuilder().setResponse(response));
      }
    }

    void answer(Packet.Builder body) {
      send.accept(node, body.setLane(lane).setId(id).build());
    }
  }

  Hosted(Server server, BiConsumer<String, Packet> send) {
    this.server = server;
    this.send = send;
  }

  void serve(String node, Packet packet) {
    var reply = new Open(node, packet);
    open.add(reply);
    server.serve(packet.getRequest(), reply);
  }

  int unanswered() {
    return open.size();
  }

  /** Sends everyone who is still waiting to look for the next leader. */
  void close() {
    var deposed = Redirect.newBuilder().setDeposed(true).build();
    open.forEach(reply -> reply.answer(Packet.newBuilder().setRedirect(deposed)));
    open.clear();
  }
}
