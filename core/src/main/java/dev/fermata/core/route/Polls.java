package dev.fermata.core.route;

import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Packet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Asks replicas which term they are in. Only one that is proven answers, since any other may have
 * forgotten a later term. Each is asked once, and the asker must be ready for silence.
 */
public final class Polls {
  /** A term that a replica was in, and which incarnation of its node said so. */
  public record Answer(long term, long incarnation) {}

  private final String self;
  private final int lane;
  private final Leaders leaders;
  private final BiConsumer<String, Packet> send;
  private final Map<Long, BiConsumer<String, Answer>> open = new HashMap<>();
  private long nextId;

  Polls(String self, int lane, Loop loop, Leaders leaders, BiConsumer<String, Packet> send) {
    this.self = self;
    this.lane = lane;
    this.leaders = leaders;
    this.send = send;
    // An answer to an earlier start of this node was given before this poll began.
    this.nextId = loop.random().nextLong();
  }

  /** Reports each node with a term that it was in after this call. Returns what ends the poll. */
  public Runnable ask(int group, List<String> nodes, BiConsumer<String, Answer> answered) {
    long id = nextId++;
    open.put(id, answered);
    var poll =
        Packet.newBuilder().setGroup(group).setId(id).setReplyLane(lane).setPoll(true).build();
    nodes.forEach(node -> send.accept(node, poll));
    return () -> open.remove(id);
  }

  void onPoll(String node, Packet poll) {
    var report = leaders.reportHere(poll.getGroup());
    if (report != null && report.proven()) {
      var answer = Packet.newBuilder().setLane(poll.getReplyLane()).setId(poll.getId());
      answer.setIncarnation(report.incarnations().getOrDefault(self, 0L));
      send.accept(node, answer.setTerm(report.term()).build());
    }
  }

  void onTerm(String node, Packet answer) {
    var answered = open.get(answer.getId());
    if (answered != null) {
      answered.accept(node, new Answer(answer.getTerm(), answer.getIncarnation()));
    }
  }
}
