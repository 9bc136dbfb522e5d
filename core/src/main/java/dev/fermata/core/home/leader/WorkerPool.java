package dev.fermata.core.home.leader;

import dev.fermata.core.control.SlowStart;
import dev.fermata.core.control.Views;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.View;
import dev.fermata.core.schema.Wake;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses the nodes that run one home's workflows. The leader's own node runs them, which saves
 * network hops, except for a fair share that goes to a few of the nodes that lead no group. The
 * control group's leader gets no such share, since every commit waits for it.
 */
final class WorkerPool {
  private final int shard;
  private final Router router;
  private final boolean alwaysElsewhere;
  private final Loop loop;
  private final SlowStart slowStart;
  private View view = View.getDefaultInstance();
  private List<String> remoteWorkers = List.of();
  private int leaders;
  private int others;

  WorkerPool(int shard, Router router, Loop loop, boolean alwaysElsewhere) {
    this.shard = shard;
    this.router = router;
    this.alwaysElsewhere = alwaysElsewhere;
    this.loop = loop;
    this.slowStart =
        new SlowStart(Groups.ofShard(shard), router.self().getNode(), router.timings().control());
  }

  /**
   * Returns the node that should run a workflow. The choice is stable while nodes stay up, so the
   * workflow's continuation is usually still cached there.
   */
  String workerFor(String workflow) {
    refresh();
    int hash = (workflow.hashCode() * 0x9e3779b9) >>> 8;
    var chosen =
        !remoteWorkers.isEmpty() && hash % (leaders + others) >= leaders
            ? remoteWorkers.get(hash / (leaders + others) % remoteWorkers.size())
            : slowStart.workerFor(hash, loop.millis());
    return chosen == null || router.pinger().isSuspect(chosen) ? router.self().getNode() : chosen;
  }

  void send(String worker, Wake.Builder wake) {
    router.send(worker, Packet.newBuilder().setWorker(Groups.ofShard(shard)).setWake(wake).build());
  }

  private void refresh() {
    if (view == router.view()) {
      return;
    }
    view = router.view();
    slowStart.see(view, loop.millis());
    var busy =
        view.getGroupsList().stream()
            .map(GroupInfo::getPreferredLeader)
            .filter(leader -> !alwaysElsewhere)
            .collect(Collectors.toSet());
    var free =
        view.getNodesList().stream()
            .filter(node -> Views.isInService(node) && node.getWorker())
            .map(NodeInfo::getId)
            .filter(id -> !busy.contains(id) && !id.equals(router.self().getNode()))
            .toList();
    leaders = busy.size();
    others = free.size();
    int groups = Math.max(1, Math.min(others, Groups.shardCount(view)));
    remoteWorkers =
        IntStream.range(0, others)
            .filter(i -> i % groups == shard % groups)
            .mapToObj(free::get)
            .toList();
  }
}
