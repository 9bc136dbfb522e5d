package dev.fermata.memory;

import dev.fermata.core.cluster.NodeState;
import dev.fermata.core.cluster.Settings;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.NodeRecords;
import dev.fermata.core.program.ProgramCache;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import dev.fermata.lane.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One start of one node's process, on the in-memory loops and network. */
public final class MemoryNode {
  private final NodeState nodeState;
  private final MemoryNetwork.Socket socket;
  private final List<MemoryLoop> loops = new ArrayList<>();
  private final List<Lane> lanes = new ArrayList<>();
  private @Nullable String refusal;

  /** Starts the node. Each function is called once for each lane. */
  public MemoryNode(
      Scheduler scheduler,
      MemoryNetwork network,
      Settings settings,
      NodeRecords records,
      Function<? super MemoryLoop, Logs> logs,
      Function<Loop, CallTransport> callTransport) {
    this(scheduler, network, settings, records, logs, callTransport, _ -> Isolation.NONE);
  }

  /** The same, with a guard and a sandbox for its programs. */
  public MemoryNode(
      Scheduler scheduler,
      MemoryNetwork network,
      Settings settings,
      NodeRecords records,
      Function<? super MemoryLoop, Logs> logs,
      Function<Loop, CallTransport> callTransport,
      Function<Loop, Isolation> isolation) {
    var self = settings.self();
    nodeState =
        new NodeState(
            settings,
            scheduler.timings(),
            scheduler.newRandom().nextLong(),
            records,
            new Listener());
    socket =
        network.plugIn(self.getId(), self.getPeer(), settings.lanes(), () -> view().getCluster());
    for (int index = 0; index < settings.lanes().count(); index++) {
      var loop = scheduler.newLoop();
      var lane =
          new Lane(
              nodeState,
              index,
              loop,
              socket,
              logs.apply(loop),
              callTransport.apply(loop),
              isolation.apply(loop));
      socket.listen(index, loop, lane);
      loops.add(loop);
      lanes.add(lane);
    }
  }

  private final class Listener implements NodeState.Listener {
    @Override
    public void viewChanged(View view) {}

    @Override
    public void refused(String why) {
      refusal = why;
      kill();
    }
  }

  /** A node that plays every role, with addresses made from its id. */
  public static NodeInfo info(String id) {
    return NodeInfo.newBuilder()
        .setId(id)
        .setHttp("http://" + id + ":7100")
        .setPeer(id + ":7101")
        .setWorker(true)
        .setStorage(true)
        .build();
  }

  /** See {@link MemoryNetwork.Socket#setReach}. */
  public void setReach(Predicate<String> nodes) {
    socket.setReach(nodes);
  }

  public Lane lane(int index) {
    return lanes.get(index);
  }

  public List<MemoryLoop> loops() {
    return List.copyOf(loops);
  }

  public NodeState state() {
    return nodeState;
  }

  public View view() {
    return nodeState.view();
  }

  public ProgramCache programs() {
    return nodeState.programs();
  }

  /** Why the node stopped itself, if it did. */
  public @Nullable String refusal() {
    return refusal;
  }

  /** The process ends, and its peers see their connections break. */
  public void kill() {
    loops.forEach(MemoryLoop::stop);
    socket.close();
  }

  /** The machine stops, and its peers are not told. */
  public void vanish() {
    loops.forEach(MemoryLoop::stop);
    socket.unplug();
  }
}
