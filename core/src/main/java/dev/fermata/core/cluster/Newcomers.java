package dev.fermata.core.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Gossip;
import dev.fermata.core.schema.NewcomerRecord;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.Views;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Keeps in touch with the nodes that have been given a view, and are not in it yet. Such a node
 * knows only the members of that view, which may all leave before one of them has admitted it. So
 * the members name it to each other, and send it gossip, which makes it ask them for their view. A
 * stranger at its address is of another cluster or of none, and so asks nothing.
 *
 * <p>Nobody can tell a newcomer that is cut off from one that is gone. So an address is forgotten
 * only once the view has it, or to make room for a later one.
 */
final class Newcomers {
  private static final int MAX_KNOWN = 64;

  /** All members give up the same ones first, so none keeps coming back. */
  private static final Comparator<Map.Entry<String, Long>> OLDEST_FIRST =
      Map.Entry.<String, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey());

  private static final String RECORD = "newcomers";

  private final NodeState nodeState;
  private final Router router;
  private final Loop loop;
  private final RandomGenerator random;
  private final ControlTimings timings;

  /** Each address, with the version of the view that its node last asked for. */
  private final Map<String, Long> known = new TreeMap<>();

  /** The answer that each newcomer gets once its address is saved. */
  private final Map<String, Runnable> answers = new LinkedHashMap<>();

  private NewcomerRecord saved;
  private boolean saving;
  private long ticks;
  private long eagerUntil;
  private List<String> others = List.of();

  Newcomers(NodeState nodeState, Router router, Loop loop) {
    this.nodeState = nodeState;
    this.router = router;
    this.random = loop.random();
    this.timings = loop.timings().control();
    this.loop = loop;
    this.saved = read();
    saved.getMetList().forEach(address -> note(address, 0));
    saved.getSoughtList().forEach(address -> note(address, 0));
    saved.getKnownMap().forEach(this::note);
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
      note(gossip.getSender().getPeer(), view.getVersion());
    } else {
      gossip.getNewcomersMap().forEach(this::note);
    }
    save();
  }

  /** Gives a node its view, but a newcomer only once no crash could make this member forget it. */
  void onceSaved(String address, Runnable answer) {
    if (known.containsKey(address) && !saved.containsKnown(address)) {
      answers.put(address, answer);
    } else {
      answer.run();
    }
  }

  private void save() {
    var record = NewcomerRecord.newBuilder().putAllKnown(known).build();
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

  private void note(String address, long version) {
    if (address.equals(nodeState.settings().self().getPeer()) || !address.contains(":")) {
      return;
    }
    if (!known.containsKey(address)) {
      eagerUntil = ticks + timings.seekNewcomerMemberTicks;
    }
    known.merge(address, version, Math::max);
    if (known.size() > MAX_KNOWN) {
      known.remove(Collections.min(known.entrySet(), OLDEST_FIRST).getKey());
    }
  }

  void tick() {
    if (known.isEmpty()) {
      return;
    }
    nodeState.view().getNodesList().stream().map(NodeInfo::getPeer).forEach(known::remove);
    save();
    followMembers();
    if (known.isEmpty()) {
      return;
    }
    if (++ticks < eagerUntil) {
      introduce();
      if (ticks % timings.contactMemberTicks == 0) {
        seek(List.copyOf(known.keySet()).get(random.nextInt(known.size())));
      }
    } else if (ticks % timings.recallNewcomerMemberTicks == 0) {
      introduce();
      known.keySet().forEach(this::seek);
    }
  }

  /** A member that has joined or returned must be told soon, since the others may leave. */
  private void followMembers() {
    var up =
        nodeState.view().getNodesList().stream()
            .filter(node -> node.getUp() && !node.getId().equals(nodeState.self().getNode()))
            .map(NodeInfo::getId)
            .toList();
    if (!up.equals(others)) {
      others = up;
      eagerUntil = ticks + timings.seekNewcomerMemberTicks;
    }
  }

  private void introduce() {
    if (!others.isEmpty()) {
      var member = others.get(random.nextInt(others.size()));
      router.send(member, GossipWriter.introduce(nodeState, member, known));
    }
  }

  private void seek(String address) {
    router.send(address, GossipWriter.ask(nodeState, address, 0, 0, View.getDefaultInstance()));
  }
}
