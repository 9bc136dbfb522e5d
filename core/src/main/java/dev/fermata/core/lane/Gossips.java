package dev.fermata.core.lane;

import dev.fermata.core.control.Views;
import dev.fermata.core.schema.Gossip;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.View;
import java.util.List;

/** Writes gossip: who this node is and which view it has. Lane 0 answers it. */
final class Gossips {
  private Gossips() {}

  /**
   * A question, whose answer goes to {@code replyLane} under the given id.
   *
   * @param gift a view for the other to adopt, or an empty one
   */
  static Packet ask(Commons commons, String name, int replyLane, long id, View gift) {
    var gossip = about(commons, commons.view()).setAskedAs(name);
    if (Views.isFounded(gift)) {
      gossip.setView(gift);
    }
    var packet = Packet.newBuilder().setLane(0).setReplyLane(replyLane).setId(id);
    return packet.setGossip(gossip).build();
  }

  static Packet answer(Commons commons, Packet question, boolean withView, List<String> seeds) {
    var view = commons.view();
    var gossip = about(commons, view).setAskedAs(question.getGossip().getAskedAs()).setAnswer(true);
    gossip.addAllSeeds(seeds);
    if (withView) {
      gossip.setView(view);
    }
    var packet = Packet.newBuilder().setLane(question.getReplyLane()).setId(question.getId());
    return packet.setGossip(gossip).build();
  }

  private static Gossip.Builder about(Commons commons, View view) {
    return Gossip.newBuilder()
        .setSender(commons.settings().self())
        .setStart(commons.self().getStart())
        .setCluster(view.getCluster())
        .setVersion(view.getVersion());
  }
}
