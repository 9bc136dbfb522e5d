package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.ClusterOverview;
import dev.fermata.core.cluster.Settings;
import dev.fermata.core.control.InitialView;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.schema.Gossip;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.View;
import dev.fermata.core.shard.Shard;
import dev.fermata.memory.MemoryLoop;
import dev.fermata.memory.MemoryNetwork;
import dev.fermata.memory.MemoryNode;
import dev.fermata.memory.MemoryObjects;
import dev.fermata.memory.MemoryRecords;
import dev.fermata.memory.Scheduler;
import dev.fermata.replication.Replicas;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Machines that run real lanes and real replicas in virtual time. */
final class Fleet {
  static final class Machine {
    NodeInfo info;
    List<String> seeds;
    final MemoryDisk disk;
    MemoryRecords records = new MemoryRecords();
    MemoryNode process;
    boolean running;

    Machine(NodeInfo info, List<String> seeds, MemoryDisk disk) {
      this.info = info;
      this.seeds = seeds;
      this.disk = disk;
    }
  }

  private static final Lanes LANES = new Lanes(2, 2, 2);
  private static final long TIMEOUT_MILLIS = 180_000;

  final Scheduler scheduler;
  final RandomGenerator random;
  final Map<String, Machine> machines = new LinkedHashMap<>();
  final Set<String> cutOff = new HashSet<>();
  final Set<Set<String>> holes = new HashSet<>();
  final Map<String, Long> packetsSent = new LinkedHashMap<>();
  final Map<String, Long> extraDelayMillis = new HashMap<>();
  double loss;
  dev.fermata.replication.host.Settings replication = dev.fermata.replication.host.Settings.DEFAULT;
  Consumer<Packet> observer = _ -> {};

  /** Where the nodes that start from now on keep their tokens, if anywhere. */
  MemoryObjects tokenStore;

  /** The outside services, as each lane reaches them. */
  Function<Loop, CallTransport> services = _ -> (_, _) -> {};

  /** How the lanes of a node that starts from now on isolate programs. */
  Function<Loop, Isolation> isolation = _ -> Isolation.NONE;

  /** Wraps the replicas of each lane that starts from now on. */
  UnaryOperator<Logs> logs = UnaryOperator.identity();

  /** Which packets are lost, given their receiver. */
  BiPredicate<String, Packet> dropped = (_, _) -> false;

  /** How many microseconds a packet between two nodes waits in their machines' queues. */
  ToLongBiFunction<String, String> queueMicros = (_, _) -> 0;

  private final MemoryNetwork network;
  private final Shard.Settings shardSettings;

  Fleet(long seed, int nodes) {
    this(seed, nodes, Shard.Settings.DEFAULT);
  }

  Fleet(long seed, int nodes, Shard.Settings shardSettings) {
    this.shardSettings = shardSettings;
    scheduler = new Scheduler(seed);
    random = scheduler.newRandom();

    network = new MemoryNetwork(scheduler);
    network.setConditions(
        (from, to, packet) -> {
          observer.accept(packet);
          return dropped.test(to, packet) ? new long[0] : delaysMicros(from, to);
        });
    IntStream.rangeClosed(1, nodes).forEach(i -> add("n" + i));
  }

  static Fleet founded(long seed, int nodes, int shards, int replicas) {
    var fleet = new Fleet(seed, nodes);
    assertThat(fleet.found("n1", shards, replicas)).isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
    return fleet;
  }

  /** Every node has a replica of each shard. */
  static Fleet withTokenStore(int nodes, int shards) {
    var fleet = new Fleet(1, 0);
    fleet.useANewTokenStore();
    IntStream.rangeClosed(1, nodes).forEach(i -> fleet.add("n" + i));
    assertThat(fleet.found("n1", shards, nodes)).isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
    return fleet;
  }

  /** It is empty, and so has no mark until a founding writes one. */
  void useANewTokenStore() {
    tokenStore = new MemoryObjects(scheduler, scheduler.newRandom());
  }

  private long[] delaysMicros(String from, String to) {
    packetsSent.merge(from, 1L, Long::sum);
    boolean cut = cutOff.contains(from) || cutOff.contains(to) || holes.contains(Set.of(from, to));
    if (cut || random.nextDouble() < loss) {
      return new long[0];
    }
    long delay = random.nextLong(200, 300) + 1_000 * extraDelayMillis.getOrDefault(from, 0L);
    delay += queueMicros.applyAsLong(from, to);
    boolean repeatedLate = random.nextDouble() < loss;
    return repeatedLate ? new long[] {delay, random.nextLong(3_000_000)} : new long[] {delay};
  }

  void add(String id) {
    add(MemoryNode.info(id), peers("n1", "n2", "n3"));
  }

  void add(NodeInfo info, List<String> seeds) {
    machines.put(info.getId(), new Machine(info, seeds, new MemoryDisk(scheduler.newRandom())));
    start(info.getId());
  }

  static List<String> peers(String... ids) {
    return Stream.of(ids).map(id -> MemoryNode.info(id).getPeer()).toList();
  }

  void start(String id) {
    var machine = machines.get(id);
    machine.process =
        new MemoryNode(
            scheduler,
            network,
            Settings.of(machine.info, machine.seeds, LANES).withShard(shardSettings),
            machine.records,
            loop -> logs.apply(replicasOf(machine, loop)),
            loop -> (post, then) -> services.apply(loop).send(post, then),
            loop -> isolation.apply(loop));
    machine.running = true;
  }

  private Replicas replicasOf(Machine machine, MemoryLoop loop) {
    var id = machine.info.getId();
    var replicas =
        new Replicas(
            id,
            loop,
            machine.disk.mount(loop),
            replication,
            machine.info.getMaxFormat() == 0 ? Formats.NEWEST : machine.info.getMaxFormat());
    if (tokenStore != null) {
      replicas.keepTokensIn(new TokenStore(tokenStore.on(loop), "", machine.records::cluster, id));
    }
    return replicas;
  }

  /** Stops these nodes at the same time as SIGTERM does, and their machines forget their marks. */
  void evict(String... ids) {
    stopCleanly(ids);
    Stream.of(ids).forEach(id -> machines.get(id).disk.cutPower());
  }

  void stopCleanly(String... ids) {
    var stopped = new ArrayList<String>();
    for (var id : ids) {
      Runnable stopReplicas =
          () ->
              IntStream.range(0, LANES.count())
                  .forEach(i -> node(id).lane(i).stopReplicas(() -> stopped.add(id)));
      node(id).lane(0).admin().handOverLeads(() -> scheduler.after(200, stopReplicas));
    }
    assertThat(scheduler.runUntil(() -> stopped.size() == ids.length * LANES.count(), 10_000))
        .isTrue();
    Stream.of(ids).forEach(this::kill);
  }

  void kill(String id) {
    var machine = machines.get(id);
    machine.process.kill();
    machine.disk.crash();
    machine.running = false;
  }

  void wipe(String id) {
    kill(id);
    machines.get(id).disk.wipe();
    machines.get(id).records = new MemoryRecords();
  }

  MemoryNode node(String id) {
    return machines.get(id).process;
  }

  Admin admin(String id) {
    return node(id).lane(1).admin();
  }

  /** The running node with the newest view. */
  String witness() {
    return machines.keySet().stream()
        .filter(id -> machines.get(id).running && !cutOff.contains(id))
        .reduce((a, b) -> node(b).view().getVersion() > node(a).view().getVersion() ? b : a)
        .orElseThrow();
  }

  View view() {
    return node(witness()).view();
  }

  <T> T await(Consumer<Consumer<T>> start) {
    return scheduler.await(TIMEOUT_MILLIS, start);
  }

  Outcome<String> found(String at, int shards, int replicas) {
    if (replicas == 1 && machines.size() > 1) {
      return foundAsEarlierReleasesDid(shards);
    }
    var peers = peers(machines.keySet().toArray(String[]::new));
    return await(then -> admin(at).bootstrap(peers, shards, replicas, then));
  }

  /** Several nodes with one replica can no longer be founded, but such clusters still run. */
  private Outcome<String> foundAsEarlierReleasesDid(int shards) {
    var founders = machines.keySet().stream().sorted().map(this::asFounder).toList();
    var view = InitialView.of("00000000000000c1", founders, shards, 1);
    for (var founder : founders) {
      var gossip = Gossip.newBuilder().setSender(founder).setView(view).setAnswer(true);
      var router = node(founder.getId()).lane(0).router();
      router.send(founder.getId(), Packet.newBuilder().setGossip(gossip).build());
    }
    awaitThat("all have joined", () -> founders.stream().allMatch(this::hasJoined));
    return new Outcome.Done<>(view.getCluster());
  }

  private NodeInfo asFounder(String id) {
    var self = Settings.of(machines.get(id).info, List.of(), LANES).self();
    return self.toBuilder().setBootstrapStart(node(id).lane(0).router().self().getStart()).build();
  }

  private boolean hasJoined(NodeInfo node) {
    return node(node.getId()).view().getVersion() > 0;
  }

  Outcome<Integer> drain(String id) {
    return await(then -> admin(witness()).drain(id, true, then));
  }

  ClusterOverview overview() {
    return await(admin(witness())::cluster);
  }

  void awaitThat(String what, BooleanSupplier condition) {
    long deadline = scheduler.millis() + TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      if (scheduler.millis() > deadline) {
        throw new AssertionError("gave up waiting until " + what + ":\n" + overview());
      }
      scheduler.runFor(250);
    }
  }

  /** Waits until nothing moves, every replica serves, and every lead is where it belongs. */
  void awaitRest() {
    awaitThat("the cluster is at rest", this::isAtRest);
  }

  private boolean isAtRest() {
    var overview = overview();
    scheduler.runFor(500);
    return overview.view().equals(view())
        && Stream.concat(Stream.of(overview.sequencer()), overview.shards().stream())
            .allMatch(
                group -> {
                  var info = overview.view().getGroups(group.id() + 1);
                  return !info.getMoving()
                      && group.waiting().isEmpty()
                      && info.getPreferredLeader().equals(group.leader());
                });
  }
}
