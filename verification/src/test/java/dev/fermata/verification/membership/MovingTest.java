package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.cluster.ClusterOverview;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.view.Views;
import dev.fermata.memory.MemoryNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas and leads change places, while positions are taken and every shard is written to. */
class MovingTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void theReplicasOfANodeThatStaysDownAreRebuilt(int replicas) {
    var fleet = Fleet.founded(1, 6, 6, replicas);
    var load = new Load(fleet);
    var victim = fleet.overview().sequencer().leader();
    fleet.kill(victim);

    fleet.scheduler.runFor(15_000);
    assertThat(Views.isUp(fleet.view(), victim)).isFalse();
    assertThat(fleet.view().getGroupsList()).noneMatch(group -> group.getMoving());

    fleet.awaitRest();
    assertThat(Views.groupsOn(fleet.view(), victim)).isEmpty();

    fleet.start(victim);
    fleet.awaitThat("it has a share", () -> !Views.groupsOn(fleet.view(), victim).isEmpty());
    fleet.awaitRest();
    load.verify();
  }

  /** The network in memory finds a node by its id, so the test keeps the two apart by hand. */
  @Test
  void nodesThatHaveAllMovedFindEachOtherThroughOneSeed() {
    var fleet = Fleet.founded(1, 3, 1, 3);
    fleet.machines.keySet().forEach(fleet::kill);
    fleet.holes.add(Set.of("n2", "n3"));
    var asked = new HashSet<String>();
    fleet.observer = packet -> asked.add(packet.getGossip().getAskedAs());
    fleet.dropped = (_, packet) -> !packet.hasGossip();
    fleet.machines.forEach(
        (id, machine) -> {
          machine.info = machine.info.toBuilder().setPeer(id + ":8101").build();
          machine.seeds = List.of("n1:8101");
          fleet.start(id);
        });

    fleet.scheduler.runFor(10_000);
    assertThat(asked).contains("n2:8101", "n3:8101");
    fleet.holes.clear();
    fleet.dropped = (_, _) -> false;
    fleet.awaitRest();
  }

  @Test
  void aZoneThatComesNodeByNodeIsNotFilledThroughItsFirst() {
    var fleet = Fleet.founded(1, 6, 12, 3);
    for (var id : List.of("n7", "n8", "n9")) {
      fleet.add(MemoryNode.info(id).toBuilder().setZone("new").build(), Fleet.peers("n1"));
      fleet.scheduler.runFor(2_000);
      assertThat(Views.groupsOn(fleet.view(), "n7")).isEmpty();
    }
    fleet.awaitThat("they have a share", () -> !Views.groupsOn(fleet.view(), "n7").isEmpty());
    fleet.awaitRest();
  }

  @Test
  void aNewControlLeaderRemembersWhichNodesAreLost() {
    var fleet = Fleet.founded(1, 7, 32, 3);
    var victim = fleet.overview().sequencer().leader();
    fleet.kill(victim);
    fleet.awaitThat(
        "the rebuilding begins",
        () -> fleet.view().getGroupsList().stream().anyMatch(group -> group.getMoving()));
    var leader = fleet.overview().sequencer().leader();
    fleet.kill(leader);
    fleet.start(leader);

    fleet.scheduler.runFor(15_000);
    assertThat(Views.groupsOn(fleet.view(), victim)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2", "n3"})
  void aWipedNodeIsFilledAndGetsItsLeadsBack(String victim) {
    var fleet = Fleet.founded(1, 3, 6, 3);
    var load = new Load(fleet);
    fleet.scheduler.runFor(3_000);
    fleet.wipe(victim);
    fleet.start(victim);

    fleet.awaitRest();
    load.verify();
  }

  @Test
  void aClusterMovesToEntirelyNewMachines() {
    var fleet = Fleet.founded(1, 3, 6, 3);
    var load = new Load(fleet);
    var old = List.of("n1", "n2", "n3");
    List.of("n4", "n5", "n6").forEach(fleet::add);
    fleet.awaitThat("they have joined", () -> fleet.view().getNodesCount() == 8);

    for (var id : old) {
      fleet.awaitThat(id + " is empty", () -> fleet.drain(id).equals(new Outcome.Done<>(0)));
    }
    old.forEach(fleet::wipe);
    fleet.awaitThat("they are forgotten", () -> fleet.view().getNodesCount() == 5);
    fleet.awaitRest();
    load.verify();
  }

  @Test
  void aStoppingNodeLeavesNoGroupWithoutALeader() {
    var fleet = Fleet.founded(1, 3, 6, 3);
    long began = fleet.scheduler.millis();
    fleet.await(then -> fleet.admin("n1").handOverLeads(() -> then.accept(true)));
    assertThat(fleet.scheduler.millis() - began).isLessThan(1_000);
    fleet.kill("n1");
    fleet.scheduler.runFor(20);

    assertThat(fleet.overview().shards())
        .extracting(ClusterOverview.Group::leader)
        .doesNotContainNull();
  }

  @Test
  void nodesThatAllStopAtOnceDoNotPassTheLeadsAround() {
    var fleet = Fleet.founded(1, 3, 6, 3);
    long before = highestTerm(fleet);
    var finished = new ArrayList<String>();
    fleet.machines.keySet().forEach(id -> fleet.admin(id).handOverLeads(() -> finished.add(id)));
    fleet.scheduler.runFor(1_000);
    assertThat(finished).hasSize(3);
    fleet.scheduler.runFor(3_000);
    assertThat(highestTerm(fleet) - before).isLessThanOrEqualTo(3);
  }

  private static long highestTerm(Fleet fleet) {
    var terms = LongStream.builder();
    fleet.observer = packet -> terms.add(packet.getReport().getTerm());
    var _ = fleet.overview();
    fleet.observer = _ -> {};
    return terms.build().max().orElseThrow();
  }

  @Test
  void anIdleNodeSendsNoMoreInALargerCluster() {
    assertThat(idlePacketsOfTheLastOf(60)).isLessThanOrEqualTo(idlePacketsOfTheLastOf(20) + 5);
  }

  private static long idlePacketsOfTheLastOf(int nodes) {
    var fleet = Fleet.founded(1, nodes, 2, 3);
    var idle = fleet.view().getNodes(nodes - 1).getId();
    assertThat(Views.groupsOn(fleet.view(), idle)).isEmpty();
    fleet.scheduler.runFor(2_000);
    fleet.packetsSent.clear();
    fleet.scheduler.runFor(10_000);
    return fleet.packetsSent.get(idle);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("fermata.seeds", 6));
  }

  /** Faults hit moves that earlier faults began. At most one disk is lost between two rests. */
  @ParameterizedTest
  @MethodSource("seeds")
  void movesSurviveFaults(long seed) {
    var fleet = Fleet.founded(seed, 6, 4, 3);
    var load = new Load(fleet);
    fleet.loss = 0.02;
    for (int round = 0; round < 8; round++) {
      var victim = "n" + fleet.random.nextInt(1, 7);
      var machine = fleet.machines.get(victim);
      switch (fleet.random.nextInt(5)) {
        case 0 -> fleet.admin("client1").drain(victim, fleet.random.nextBoolean(), _ -> {});
        case 1 -> fleet.cutOff.add(victim);
        case 2 -> fleet.cutOff.clear();
        default -> {
          if (!machine.running) {
            fleet.start(victim);
          } else if (round == 3) {
            fleet.wipe(victim);
          } else {
            fleet.kill(victim);
          }
        }
      }
      fleet.scheduler.runFor(fleet.random.nextBoolean() ? 500 : 20_000);
      fleet.scheduler.runFor(fleet.random.nextLong(1_000));
    }

    fleet.loss = 0;
    fleet.cutOff.clear();
    fleet.machines.keySet().stream()
        .filter(id -> !fleet.machines.get(id).running)
        .forEach(fleet::start);
    fleet.awaitRest();
    load.verify();
  }
}
