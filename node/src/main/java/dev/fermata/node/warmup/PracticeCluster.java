package dev.fermata.node.warmup;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.NodeState;
import dev.fermata.core.cluster.Settings;
import dev.fermata.core.port.Timings;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import dev.fermata.http.Request;
import dev.fermata.lane.Lane;
import dev.fermata.node.calls.HttpCallTransport;
import dev.fermata.node.calls.ServiceCredentials;
import dev.fermata.node.gateway.AccessMode;
import dev.fermata.node.gateway.Gateway;
import dev.fermata.node.gateway.Meters;
import dev.fermata.node.gateway.RequestMemory;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.replication.Replicas;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.warmup.Warmup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Three nodes on one real loop, with real gateways, calls and metrics. Only their disks and the
 * links between them are in memory. All methods are called on that loop.
 */
final class PracticeCluster {
  private static final List<NodeInfo> NODES = Warmup.nodes();
  private static final List<String> PEERS = NODES.stream().map(NodeInfo::getPeer).toList();
  private static final int SOCKETS = 16;
  private static final long RETRY_MILLIS = 50;

  private final LaneLoop loop;
  private final PracticeNetwork network;
  private final Map<ByteString, LoadResult> programs = new ConcurrentHashMap<>();
  private final List<Lane> lanes = new ArrayList<>();
  private final List<Request.Handler> gateways = new ArrayList<>();

  PracticeCluster(LaneLoop loop, JitWarmup.Parts parts) {
    this.loop = loop;
    this.network = new PracticeNetwork(loop);
    NODES.forEach(node -> start(node, parts));
  }

  private void start(NodeInfo node, JitWarmup.Parts parts) {
    var meters = Meters.withoutThoseOfTheProcess();
    var settings =
        Settings.of(node, PEERS, Lanes.ONE)
            .withLoader(jar -> programs.computeIfAbsent(jar, LoadResult::of));
    var state =
        new NodeState(
            settings.withShard(settings.shard().watchedBy(parts.monitor().apply(meters))),
            Timings.DEFAULT,
            loop.random().nextLong(),
            Warmup.records(),
            new Listener());
    var lane =
        new Lane(
            state,
            0,
            loop,
            network.endpointOf(node.getId()),
            new Replicas(node.getId(), loop, new MemoryDisk(loop.random()).mount(loop)),
            new HttpCallTransport(loop, ServiceCredentials.NONE, SOCKETS),
            Isolation.NONE);
    network.attach(node, lane);
    lanes.add(lane);
    gateways.add(
        new Gateway(
            loop,
            new AccessMode.Open("localhost", List.of()),
            parts.auditLogs(),
            lane.clientService(),
            lane.admin(),
            lane.inspector(),
            lane.migrator(),
            lane.triggers(),
            lane.standbyGate(),
            meters,
            new RequestMemory(state.memory(), NODES.size()),
            () -> Guard.NONE));
  }

  private static final class Listener implements NodeState.Listener {
    @Override
    public void viewChanged(View view) {}

    @Override
    public void refused(String why) {
      throw new IllegalStateException(why);
    }
  }

  List<Request.Handler> gateways() {
    return gateways;
  }

  /** Founds the cluster with a shard for each node, and deploys the warm-up's program. */
  void open(String serviceUrl, Runnable then) {
    var services = Map.of(Warmup.SERVICE, serviceUrl);
    var jar = Warmup.program();
    this.<String>insist(
        (admin, done) -> admin.bootstrap(PEERS, NODES.size(), NODES.size(), done),
        () ->
            this.<Admin.Deployed>insist((admin, done) -> admin.deploy(jar, services, done), then));
  }

  /** Cuts one node off for a while. */
  void silence(int turn, long millis) {
    network.silence(NODES.get(turn % NODES.size()).getId(), millis);
  }

  private <T> void insist(BiConsumer<Admin, Consumer<Outcome<T>>> request, Runnable then) {
    request.accept(
        lanes.getFirst().admin(),
        outcome -> {
          if (outcome instanceof Outcome.Done) {
            then.run();
          } else {
            loop.after(RETRY_MILLIS, () -> insist(request, then));
          }
        });
  }
}
