package dev.fermata.core.rpc;

import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Overdue;
import dev.fermata.core.schema.Packet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks the senders of overdue calls whether they hold {@link ArrivedAnswers} to them, and answers
 * such questions. A sender that holds one says nothing, so whoever asks must ask again.
 */
public final class OverdueCalls {
  private record Question(Set<String> silent, Loop.Timer timeout, Runnable then) {}

  private final Router router;
  private final Loop loop;
  private final ArrivedAnswers arrived;
  private final Map<Long, Question> open = new HashMap<>();

  /** It begins with the process's start, so that no reply to an earlier process fits. */
  private long lastId;

  OverdueCalls(Router router, long start, Loop loop, ArrivedAnswers arrived) {
    this.router = router;
    this.lastId = start;
    this.loop = loop;
    this.arrived = arrived;
  }

  public ArrivedAnswers arrived() {
    return arrived;
  }

  /** Calls back if no sender holds an answer: at once, unless another node must be asked. */
  public void ifUnanswered(Map<String, List<String>> callsByNode, Runnable then) {
    var self = router.self().getNode();
    if (arrived.hasAnyOf(callsByNode.getOrDefault(self, List.of()))) {
      return;
    }
    var others = callsByNode.keySet().stream().filter(node -> !node.equals(self)).toList();
    if (others.isEmpty()) {
      then.run();
      return;
    }
    long id = ++lastId;
    var timeout = loop.after(loop.timings().request().timeoutMillis, () -> open.remove(id));
    open.put(id, new Question(new HashSet<>(others), timeout, then));
    for (var node : others) {
      var packet = Packet.newBuilder().setId(id).setLane(router.lane()).setReplyLane(router.lane());
      var overdue = Overdue.newBuilder().addAllCalls(callsByNode.get(node));
      router.send(node, packet.setOverdue(overdue).build());
    }
  }

  void onQuestion(String node, Packet question) {
    if (!arrived.hasAnyOf(question.getOverdue().getCallsList())) {
      var reply = Packet.newBuilder().setId(question.getId()).setLane(question.getReplyLane());
      router.send(node, reply.setUnanswered(true).build());
    }
  }

  void onReply(String node, long id) {
    var question = open.get(id);
    if (question != null && question.silent.remove(node) && question.silent.isEmpty()) {
      open.remove(id);
      question.timeout.cancel();
      question.then.run();
    }
  }
}
