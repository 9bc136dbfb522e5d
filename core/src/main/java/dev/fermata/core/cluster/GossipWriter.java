package dev.fermata.core.cluster;

import dev.fermata.core.schema.Gossip;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.Views;
import java.util.List;
import java.util.Map;

/** Builds gossip packets, which say who this node is and which view it has. Lane 0 answers them. */
final class GossipWriter {
  private GossipWriter() {}

  /**
   * A gossip request, whose answer goes to {@code replyLane} under the given id.
   *
   * @param offered a view for the receiver to adopt, or an empty one
   */
  static Packet ask(NodeState nodeState, String name, int replyLane, long id, View offered) {
    var gossip = about(nodeState, nodeState.view()).setAskedAs(name);
    if (Views.isBootstrapped(offered)) {
      gossip.setView(offered);
    }
    var packet = Packet.newBuilder().setLane(0).setReplyLane(replyLane).setId(id);
    return packet.setGossip(gossip).build();
  }

  static Packet answer(
      NodeState nodeState,
      Packet question,
      boolean withView,
      List<String> seeds,
      List<String> movedTo) {
    var view = nodeState.view();
    var gossip =
        about(nodeState, view).setAskedAs(question.getGossip().getAskedAs()).setAnswer(true);
    gossip.addAllSeeds(seeds).addAllMovedTo(movedTo);
    if (withView) {
      gossip.setView(view);
    }
    var packet = Packet.newBuilder().setLane(question.getReplyLane()).setId(question.getId());
    return packet.setGossip(gossip).build();
  }

  static Packet introduce(NodeState nodeState, String member, Map<String, Long> newcomers) {
    var packet = ask(nodeState, member, 0, 0, View.getDefaultInstance());
    var gossip = packet.getGossip().toBuilder().putAllNewcomers(newcomers);
    return packet.toBuilder().setGossip(gossip).build();
  }

  private static Gossip.Builder about(NodeState nodeState, View view) {
    return Gossip.newBuilder()
        .setSender(nodeState.settings().self())
        .setStart(nodeState.self().getStart())
        .setLostView(nodeState.hasLostItsView())
        .setCluster(view.getCluster())
        .setVersion(view.getVersion());
  }
}
