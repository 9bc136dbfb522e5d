package dev.fermata.core.rpc;

import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Redirect;
import dev.fermata.core.schema.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The server's side of a {@link Router}. It serves the requests to the groups that this lane leads,
 * and redirects all others.
 *
 * <p>Invariant: a request reaches a server only between its {@link #host} and its {@link #unhost}.
 */
final class HostedGroups {
  final HotChannels hotChannels;

  private final Owner self;
  private final Loop loop;
  private final FailureDetector detector;
  private final Measurements measurements;
  private final LeaderCache leaders;
  private final FlowControl flow;
  private final BiConsumer<String, Packet> post;
  private final Map<Integer, HostedServer> hosted = new HashMap<>();
  private long ratesSince;

  HostedGroups(
      Owner self,
      Loop loop,
      Router.Shared shared,
      LeaderCache leaders,
      FlowControl flow,
      BiConsumer<String, Packet> post) {
    this.self = self;
    this.loop = loop;
    this.detector = shared.detector();
    this.measurements = shared.measurements();
    this.leaders = leaders;
    this.flow = flow;
    this.post = post;
    this.hotChannels = new HotChannels(loop.timings().rpc(), loop.millis());
    this.ratesSince = loop.millis();
  }

  boolean leads(int group) {
    return hosted.containsKey(group);
  }

  void host(int group, Server server) {
    hosted.put(group, new HostedServer(server, hotChannels, this::respond));
  }

  int unanswered(int group) {
    var server = hosted.get(group);
    return server == null ? 0 : server.unanswered();
  }

  void unhost(int group) {
    measurements.onDeposed(group);
    var server = hosted.remove(group);
    if (server != null) {
      server.close();
    }
  }

  private void respond(String node, Packet.Builder packet) {
    if (!node.equals(self.getNode())) {
      packet.setLostLinks(detector.lostLinks(node));
    }
    post.accept(node, packet.build());
  }

  /**
   * Delays a request that may have a large response until the connection has room. Retries are
   * merged.
   */
  void admit(String node, Packet packet) {
    if (mayHaveLargeResponse(packet.getRequest()) && !node.equals(self.getNode())) {
      var key = List.of(packet.getReplyLane(), packet.getId());
      var _ = flow.submit(node, true, key, () -> onRequest(node, packet));
    } else {
      onRequest(node, packet);
    }
  }

  private static boolean mayHaveLargeResponse(Request request) {
    return switch (request.getKindCase()) {
      case HOME -> request.getHome().hasLoad();
      case SPACE -> request.getSpace().hasRead() || request.getSpace().hasReadChanges();
      case PROGRAM, BACKUP, INSPECT -> true;
      default -> false;
    };
  }

  private void onRequest(String node, Packet packet) {
    var server = hosted.get(packet.getGroup());
    if (server != null) {
      try {
        server.serve(node, packet);
      } catch (DamagedStoreException damage) {
        damage.stopMachine();
      }
      return;
    }

    var reply = Packet.newBuilder().setLane(packet.getReplyLane()).setId(packet.getId());
    post.accept(node, reply.setRedirect(redirectFor(packet.getGroup())).build());
  }

  /** Serves a request of this lane's own. */
  void serve(int group, HostedServer.Asker asker, Request request) {
    var server = hosted.get(group);
    if (server == null) {
      asker.redirect(redirectFor(group));
      return;
    }
    try {
      server.serve(asker, request);
    } catch (DamagedStoreException damage) {
      damage.stopMachine();
    }
  }

  private Redirect redirectFor(int group) {
    var leader = leaders.followedHere(group);
    return Redirect.newBuilder().setLeader(leader == null ? "" : leader).build();
  }

  void onSeek(String node, Packet packet) {
    if (hosted.containsKey(packet.getGroup())) {
      var reply = Packet.newBuilder().setLane(packet.getReplyLane());
      post.accept(node, reply.setLeading(packet.getGroup()).build());
    }
  }

  void reportRequestRates() {
    long millis = Math.max(1, loop.millis() - ratesSince);
    ratesSince = loop.millis();
    hosted.forEach((group, server) -> measurements.onRequestRate(group, server.takeRate(millis)));
  }
}
