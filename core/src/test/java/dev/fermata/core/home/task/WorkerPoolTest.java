package dev.fermata.core.home.task;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Network;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.View;
import dev.fermata.core.space.leader.Messages;
import dev.fermata.core.space.leader.VirtualLoop;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  private final VirtualLoop loop = new VirtualLoop(1);
  private final Router router =
      new Router(Owner.newBuilder().setNode("leader").build(), Lanes.ONE, 0, loop, new Unplugged());
  private final WorkerPool pool = new WorkerPool(0, router, loop, false);

  @Test
  void aSpareNodeGetsWorkOnlyWhileTheLeaderLagsAndAControlVoterNever() {
    see(List.of("leader"), "spare", true);
    pass(60_000, 0);
    assertThat(workers()).containsOnlyKeys("leader");

    pass(1_000, 20);
    assertThat(workers().get("spare")).isBetween(1L, 50L);
    pass(30_000, 20);
    assertThat(workers()).containsOnlyKeys("leader", "spare");
    assertThat(workers().get("spare")).isBetween(300L, 370L);
  }

  @Test
  void aBurstMovesWorkForOnlyAWhile() {
    see(List.of("leader"), "spare", true);
    pass(1_000, 20);
    pass(10_000, 0);
    assertThat(workers()).containsOnlyKeys("leader");
  }

  @Test
  void aFollowerThatLeadsNothingAlwaysGetsItsShare() {
    see(List.of("leader", "follower"), "follower", true);
    assertThat(workers().get("follower")).isBetween(300L, 370L);
  }

  @Test
  void amongManyMachinesItGetsOnlyATrickleUntilTheLeaderLags() {
    see(List.of("leader", "follower"), "follower", true);
    var large = router.view().toBuilder().setVersion(2);
    IntStream.range(0, 5).forEach(n -> large.addNodesBuilder().setId("n" + n).setStorage(true));
    router.see(large.build());
    assertThat(workers().get("follower")).isBetween(1L, 15L);

    pass(30_000, 20);
    assertThat(workers().get("follower")).isBetween(300L, 370L);
  }

  @Test
  void aNodeThatTakesNoReplicasAlwaysGetsItsShare() {
    see(List.of("leader"), "worker", false);
    assertThat(workers().get("worker")).isBetween(300L, 370L);
  }

  @Test
  void aLaneRunsNoWorkflowsWhileItServesAHotChannel() {
    see(List.of("leader"), "spare", true);
    router.host(1, (_, reply) -> reply.accept(Response.getDefaultInstance()));
    var find = Find.newBuilder().setPattern(Messages.pattern("stock/hot", "*"));
    for (int i = 0; i < 15; i++) {
      for (int n = 0; n < 3_000; n++) {
        router.askSpace(0, SpaceRequest.newBuilder().setFind(find), 0, _ -> {});
      }
      pass(100, 0);
    }
    assertThat(workers()).containsOnlyKeys("control", "voter", "spare");

    pass(2_000, 0);
    assertThat(workers()).containsOnlyKeys("leader");
  }

  private void see(List<String> replicas, String other, boolean storage) {
    var view = View.newBuilder().setVersion(1);
    for (var id : List.of("leader", "control", "voter", other)) {
      view.addNodesBuilder()
          .setMaxFormat(Formats.NEWEST)
          .setId(id)
          .setUp(true)
          .setWorker(true)
          .setStorage(storage || !id.equals(other));
    }
    view.addGroupsBuilder()
        .addReplicas("control")
        .addReplicas("voter")
        .setPreferredLeader("control");
    view.addGroupsBuilder().addAllReplicas(replicas).setPreferredLeader("leader");
    router.see(view.build());
  }

  private void pass(long millis, long lagMillis) {
    loop.setLagMillis(lagMillis);
    for (long left = millis; left > 0; left -= 100) {
      loop.runFor(100);
      nodeIds().forEach(id -> router.receive(id, Packet.getDefaultInstance()));
      pool.tick();
    }
  }

  private List<String> nodeIds() {
    return router.view().getNodesList().stream().map(node -> node.getId()).toList();
  }

  private Map<String, Long> workers() {
    return IntStream.range(0, 1_000)
        .mapToObj(n -> pool.workerFor("po-" + n))
        .collect(groupingBy(node -> node, counting()));
  }

  private static final class Unplugged implements Network {
    @Override
    public void send(String node, Packet packet) {}

    @Override
    public void sendBulk(String node, Packet packet) {}
  }
}
