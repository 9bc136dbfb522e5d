package dev.fermata.core.home.task;

import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.View;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.view.SlowStart;
import dev.fermata.core.view.Views;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the nodes that run one home's workflows. The leader's own node runs them, which saves
 * network hops, except for three shares, which go only to preferred zones:
 *
 * <ul>
 *   <li>Nodes that take no replicas always get a fair share, since they are there for it. In a
 *       small cluster, so do followers that lead nothing.
 *   <li>Other nodes that lead nothing get a share that grows while this lane lags. Those that
 *       follow this shard always get a trickle, so that they are warm when they are elected.
 *   <li>While this lane serves a hot channel, a few other nodes get a share that soon grows to all.
 *       No other lane can take that channel's work.
 * </ul>
 */
public final class WorkerPool {
  private static final int HASH_BITS = 24;

  /** Each node that relieves a hot lane then gets only a little more work than it has. */
  private static final int MAX_RELIEVERS = 8;

  /** Idle machines are often the slowest, so they get too little to make the slowest 1%. */
  private static final double WARMING_SHARE = 1.0 / 128;

  /** Some workers, and the fraction of the workflows that is their fair share. */
  private record Workers(List<String> nodes, double share) {
    static final Workers NONE = new Workers(List.of(), 0);

    String pick(int hash) {
      return nodes.get(hash % nodes.size());
    }
  }

  private final int shard;
  private final Router router;
  private final boolean alwaysElsewhere;
  private final Loop loop;
  private final SlowStart slowStart;

  private View view = View.getDefaultInstance();

  /** The home would refuse their appends. */
  private Set<String> ofOtherReleases = Set.of();

  private Workers steady = Workers.NONE;
  private Workers spare = Workers.NONE;
  private Workers relievers = Workers.NONE;
  private Workers warming = Workers.NONE;

  /** How much of their fair share the spare nodes get, from 0 to 1. */
  private double pressure;

  /** The same for the relievers. */
  private double heat;

  private long tickedAtMillis;

  public WorkerPool(int shard, Router router, Loop loop, boolean alwaysElsewhere) {
    this.shard = shard;
    this.router = router;
    this.alwaysElsewhere = alwaysElsewhere;
    this.loop = loop;
    this.slowStart =
        new SlowStart(Groups.ofShard(shard), router.self().getNode(), router.timings().control());
    this.tickedAtMillis = loop.millis();
  }

  /**
   * Returns the node that should run a workflow. The choice is stable while nodes stay up, so the
   * workflow's continuation is usually still cached there.
   */
  public String workerFor(String workflow) {
    refresh();
    int hash = (workflow.hashCode() * 0x9e3779b9) >>> (Integer.SIZE - HASH_BITS);
    double point = (double) hash / (1 << HASH_BITS);
    String chosen;
    if (point < steady.share()) {
      chosen = steady.pick(hash);
    } else if (point < steady.share() + (1 - steady.share()) * spare.share() * pressure) {
      chosen = spare.pick(hash);
    } else if (point < relievers.share() * heat) {
      chosen = relievers.pick(hash);
    } else if (point >= 1 - warming.share()) {
      chosen = warming.pick(hash);
    } else {
      chosen = slowStart.workerFor(hash, loop.millis());
    }
    var pinger = router.pinger();
    return chosen != null
            && !ofOtherReleases.contains(chosen)
            && pinger.takesWork(chosen)
            && !pinger.isTooFar(chosen)
        ? chosen
        : router.self().getNode();
  }

  public void send(String worker, Wake.Builder wake) {
    router.send(worker, Packet.newBuilder().setWorker(Groups.ofShard(shard)).setWake(wake).build());
  }

  public void tick() {
    long millis = loop.millis() - tickedAtMillis;
    tickedAtMillis += millis;
    var timings = loop.timings().workflow();
    double step =
        loop.lagMillis() >= timings.offloadLagMillis
            ? (double) millis / timings.offloadRiseMillis
            : (double) -millis / timings.offloadFallMillis;
    pressure = Math.clamp(pressure + step, 0, 1);
    double heating = (double) (router.servesHotChannel() ? millis : -millis) / timings.reliefMillis;
    heat = Math.clamp(heat + heating, 0, 1);
  }

  private void refresh() {
    if (view == router.view()) {
      return;
    }
    view = router.view();
    slowStart.see(view, loop.millis());
    ofOtherReleases =
        view.getNodesList().stream()
            .filter(node -> Formats.named(node.getMaxFormat()) != router.format())
            .map(NodeInfo::getId)
            .collect(Collectors.toSet());
    var leaders =
        view.getGroupsList().stream()
            .map(GroupInfo::getPreferredLeader)
            .filter(leader -> !alwaysElsewhere)
            .collect(Collectors.toSet());
    var others =
        view.getNodesList().stream()
            .filter(node -> Views.isInService(node) && node.getWorker())
            .filter(node -> !ofOtherReleases.contains(node.getId()))
            .filter(node -> Views.isInPreferredZone(view, node))
            .filter(node -> !node.getId().equals(router.self().getNode()))
            .toList();
    relievers = relieversAmong(others);
    var free = others.stream().filter(node -> !leaders.contains(node.getId())).toList();
    boolean hasIdleMachines = Groups.hasIdleMachines(view);
    var busyFollowers = hasIdleMachines ? Set.<String>of() : Groups.nodesWithShards(view);
    var voters = view.getGroups(Groups.CONTROL).getReplicasList();
    Predicate<NodeInfo> isSteady =
        node -> alwaysElsewhere || !node.getStorage() || busyFollowers.contains(node.getId());
    steady = shareOf(free.stream().filter(isSteady), leaders.size());
    spare =
        shareOf(
            free.stream().filter(isSteady.negate()).filter(node -> !voters.contains(node.getId())),
            leaders.size());
    var own = view.getGroups(Groups.ofShard(shard)).getReplicasList();
    var idle = free.stream().map(NodeInfo::getId).filter(own::contains).toList();
    warming = hasIdleMachines && !idle.isEmpty() ? new Workers(idle, WARMING_SHARE) : Workers.NONE;
  }

  private Workers relieversAmong(List<NodeInfo> others) {
    var few =
        IntStream.range(0, Math.min(others.size(), MAX_RELIEVERS))
            .mapToObj(i -> others.get((shard + i) % others.size()).getId());
    return others.isEmpty() ? Workers.NONE : new Workers(few.toList(), 1);
  }

  /** This shard's few of the nodes, so that no leader talks to all of them. */
  private Workers shareOf(Stream<NodeInfo> nodes, int leaders) {
    var all = nodes.map(NodeInfo::getId).toList();
    if (all.isEmpty()) {
      return Workers.NONE;
    }
    int groups = Math.min(all.size(), Groups.shardCount(view));
    var own = IntStream.range(0, all.size()).filter(i -> i % groups == shard % groups);
    return new Workers(
        own.mapToObj(all::get).toList(), (double) all.size() / (all.size() + leaders));
  }
}
