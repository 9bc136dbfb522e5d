package dev.fermata.core.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.control.Views;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Gossip;
import dev.fermata.core.schema.NewcomerRecord;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Keeps in touch with the nodes that have been given a view, and are not in it yet. Such a node
 * knows only the members of that view, which may all leave before one of them has admitted it. So
 * the member that it asked names it to the others, and those send it gossip, which makes it ask
 * them for their view. All of them save its address, since they may restart meanwhile.
 */
final class Newcomers {
  /** Further ones are ignored until some of these have been admitted or given up. */
  private static final int MAX_KNOWN = 64;

  private static final String RECORD = "newcomers";

  private final NodeState nodeState;
  private final Router router;
  private final Loop loop;
  private final RandomGenerator random;
  private final ControlTimings timings;

  /** The addresses of those that have asked this node, each with the ticks that it has left. */
  private final Map<String, Long> met = new LinkedHashMap<>();

  /**
   * The same for those that another member has named. They are not passed on, so all of it ends.
   */
  private final Map<String, Long> sought = new LinkedHashMap<>();

  /** The answer that each newcomer gets once its address is saved. */
  private final Map<String, Runnable> answers = new LinkedHashMap<>();

  private NewcomerRecord saved;
  private boolean saving;
  private long ticks;

  Newcomers(NodeState nodeState, Router router, Loop loop) {
    this.nodeState = nodeState;
    this.router = router;
    this.random = loop.random();
    this.timings = loop.timings().control();
    this.loop = loop;
    this.saved = read();
    saved.getMetList().forEach(address -> note(met, address));
    saved.getSoughtList().forEach(address -> note(sought, address));
  }

  private NewcomerRecord read() {
    var stored = nodeState.records().read(RECORD);
    try {
      return NewcomerRecord.parseFrom(stored == null ? new byte[0] : stored);
    } catch (InvalidProtocolBufferException _) {
      return NewcomerRecord.getDefaultInstance();
    }
  }

  /** Takes note of a question from a node that is in this cluster, or in none yet. */
  void onQuestion(Gossip gossip, View view) {

    if (Views.node(view, gossip.getSender().getId()).isEmpty()) {
      note(met, gossip.getSender().getPeer());
    } else {
      gossip.getNewcomersList().forEach(address -> note(sought, address));
    }
    save();
  }

  /** Gives a node its view, but a newcomer only once no crash could make this member forget it. */
  void onceSaved(String address, Runnable answer) {
    if (met.containsKey(address) && !saved.getMetList().contains(address)) {
      answers.put(address, answer);
    } else {
      answer.run();
    }
  }

  private void save() {
    var record =
        NewcomerRecord.newBuilder().addAllMet(met.keySet()).addAllSought(sought.keySet()).build();
    if (saving || record.equals(saved)) {
      return;
    }
    saving = true;
    loop.offload(
        () -> {
          nodeState.records().write(RECORD, record.toByteArray());
          return record;
        },
        this::onSaved);
  }

  private void onSaved(NewcomerRecord record) {
    saving = false;
    saved = record;
    var waiting = new LinkedHashMap<>(answers);
    answers.clear();
    waiting.forEach(this::onceSaved);
    save();
  }

  private void note(Map<String, Long> known, String address) {
    boolean own = address.equals(nodeState.settings().self().getPeer());
    if (!own && address.contains(":") && (known.size() < MAX_KNOWN || known.containsKey(address))) {
      known.put(address, timings.seekNewcomerMemberTicks);
    }
  }

  void tick() {
    if (met.isEmpty() && sought.isEmpty()) {
      return;
    }
    var nodes = nodeState.view().getNodesList();
    nodes.stream().map(NodeInfo::getPeer).forEach(this::forget);
    var others =
        nodes.stream()
            .filter(node -> node.getUp() && !node.getId().equals(nodeState.self().getNode()))
            .toList();
    if (!met.isEmpty() && !others.isEmpty()) {
      var member = others.get(random.nextInt(others.size())).getId();
      router.send(member, GossipWriter.introduce(nodeState, member, List.copyOf(met.keySet())));
      age(met);
    }
    if (!sought.isEmpty() && ++ticks % timings.contactMemberTicks == 0) {
      var address = List.copyOf(sought.keySet()).get(random.nextInt(sought.size()));
      router.send(address, GossipWriter.ask(nodeState, address, 0, 0, View.getDefaultInstance()));
    }
    age(sought);
    save();
  }

  private void forget(String address) {
    met.remove(address);
    sought.remove(address);
  }

  private static void age(Map<String, Long> known) {
    known.replaceAll((_, left) -> left - 1);
    known.values().removeIf(left -> left <= 0);
  }
}
