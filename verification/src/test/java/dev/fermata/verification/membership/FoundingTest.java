package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.cluster.ClusterOverview;
import dev.fermata.core.cluster.NodeState;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.memory.MemoryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundingTest {
  @Test
  void blankNodesFoundNothingByThemselves() {
    var fleet = new Fleet(1, 3);
    fleet.scheduler.runFor(60_000);

    assertThat(fleet.overview().shards()).isEmpty();
    assertThat(fleet.<List<String>>await(fleet.admin("n1")::whyNotReady)).hasSize(1);
  }

  @Test
  void aRepeatFindsTheSameClusterAndAnotherShapeIsRefused() {
    var fleet = Fleet.founded(1, 3, 4, 3);

    assertThat(fleet.found("n3", 4, 3)).isEqualTo(new Outcome.Done<>(fleet.view().getCluster()));
    assertThat(fleet.found("n2", 8, 3)).isInstanceOf(Outcome.Refused.class);
    assertThat(fleet.<List<String>>await(fleet.admin("n1")::whyNotReady)).isEmpty();
  }

  @Test
  void itNeedsEveryListedNode() {
    var fleet = new Fleet(1, 3);
    fleet.kill("n3");
    assertThat(fleet.found("n1", 4, 3).toString()).contains("Unknown", "n3:7101");

    fleet.start("n3");
    assertThat(fleet.found("n1", 4, 3)).isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void rivalFoundingsOnABadNetworkMakeOneCluster(long seed) {
    foundThreeTimesAtOnce(new Fleet(seed, 3));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void soTheyDoWithATokenStore(long seed) {
    var fleet = new Fleet(seed, 0);
    fleet.useANewTokenStore();
    List.of("n1", "n2", "n3").forEach(fleet::add);
    foundThreeTimesAtOnce(fleet);
  }

  private static void foundThreeTimesAtOnce(Fleet fleet) {
    fleet.loss = 0.2;
    var outcomes = new ArrayList<Outcome<String>>();
    for (var id : fleet.machines.keySet()) {
      fleet.admin(id).bootstrap(Fleet.peers("n3", "n1", "n2"), 4, 3, outcomes::add);
    }
    fleet.awaitThat("all are answered", () -> outcomes.size() == 3);
    fleet.loss = 0;
    fleet.awaitRest();

    assertThat(outcomes).containsOnly(new Outcome.Done<>(fleet.view().getCluster()));
  }

  @Test
  void wipedNodesAreNotFoundedAgainEvenWhenAsked() {
    var fleet = Fleet.founded(1, 3, 4, 3);
    var cluster = fleet.view().getCluster();
    for (var id : List.of("n1", "n2")) {
      fleet.wipe(id);
      fleet.start(id);
    }
    assertThat(fleet.found("n1", 4, 3)).isEqualTo(new Outcome.Done<>(cluster));
    fleet.kill("n3");
    fleet.scheduler.runFor(30_000);

    long asked = fleet.scheduler.millis();
    assertThat(fleet.overview().shards())
        .extracting(ClusterOverview.Group::leader)
        .containsOnlyNulls();
    assertThat(fleet.scheduler.millis() - asked).isLessThan(1_000);
    assertThat(fleet.overview().sequencer().waiting()).containsKeys("n1", "n2", "n3");

    // A commit may have been on the two lost disks alone, so only an operator can say to go on.
    fleet.start("n3");
    fleet.scheduler.runFor(30_000);
    assertThat(fleet.overview().shards())
        .extracting(ClusterOverview.Group::leader)
        .containsOnlyNulls();

    Outcome<List<Integer>> trusted = fleet.await(fleet.admin("n3")::trustDisk);
    assertThat(trusted).isEqualTo(new Outcome.Done<>(List.of(0, 1, 2, 3, 4)));
    fleet.awaitRest();
  }

  @Test
  void aFounderThatRestartsDuringTheFoundingIsFilledByTheOthers() {
    var fleet = new Fleet(1, 3);
    fleet.admin("n1").bootstrap(Fleet.peers("n1", "n2", "n3"), 4, 3, _ -> {});
    fleet.scheduler.runFor(50);
    fleet.kill("n3");
    fleet.start("n3");

    fleet.awaitThat("it is founded", () -> fleet.view().getVersion() > 0);
    fleet.awaitRest();
  }

  @Test
  void anotherNodesFolderIsRefused() {
    var fleet = Fleet.founded(1, 3, 4, 3);
    fleet.kill("n2");
    fleet.machines.get("n2").records = fleet.machines.get("n1").records.copy();

    assertThatThrownBy(() -> fleet.start("n2"))
        .isInstanceOf(NodeState.ForeignData.class)
        .hasMessageContaining("belongs to node n1");
  }

  @Test
  void anotherClustersFolderIsRefusedAndStopsNobodyElse() {
    var other = Fleet.founded(2, 3, 4, 3);
    var fleet = Fleet.founded(1, 3, 4, 3);
    fleet.wipe("n2");
    fleet.kill("n3");
    fleet.machines.get("n2").records = other.machines.get("n2").records;
    fleet.start("n2");
    fleet.start("n3");
    fleet.scheduler.runFor(5_000);

    assertThat(fleet.node("n2").refusal()).contains(other.view().getCluster());
    assertThat(fleet.node("n1").refusal()).isNull();
    assertThat(fleet.node("n3").refusal()).isNull();
  }

  @Test
  void aNodeFindsItsWayBackAfterTheWholeControlGroupHasMoved() {
    var fleet = Fleet.founded(1, 3, 4, 3);
    fleet.add(MemoryNode.info("w").toBuilder().setStorage(false).build(), Fleet.peers("n1"));
    fleet.awaitThat("it has joined", () -> fleet.view().getNodesCount() == 4);
    fleet.cutOff.add("w");
    List.of("n4", "n5", "n6").forEach(fleet::add);
    fleet.awaitThat("they have joined", () -> fleet.view().getNodesCount() == 7);
    List.of("n1", "n2", "n3").forEach(fleet::drain);
    fleet.awaitRest();
    assertThat(fleet.view().getGroups(0).getReplicasList()).containsOnly("n4", "n5", "n6");

    fleet.cutOff.clear();
    fleet.awaitThat(
        "it is ready", () -> fleet.<List<String>>await(fleet.admin("w")::whyNotReady).isEmpty());
  }

  @Test
  void aNodeThatKnowsOnlyDeadPeersIsContactedByTheNewOnes() {
    var fleet = Fleet.founded(1, 3, 4, 3);
    fleet.add(MemoryNode.info("w").toBuilder().setStorage(false).build(), Fleet.peers("n1"));
    fleet.awaitThat("it has joined", () -> fleet.view().getNodesCount() == 4);
    fleet.cutOff.add("w");
    List.of("n4", "n5", "n6").forEach(fleet::add);
    fleet.awaitThat("they have joined", () -> fleet.view().getNodesCount() == 7);
    List.of("n1", "n2", "n3").forEach(fleet::drain);
    fleet.awaitRest();
    List.of("n1", "n2", "n3").forEach(fleet::kill);

    fleet.cutOff.clear();
    fleet.awaitThat(
        "it is ready", () -> fleet.<List<String>>await(fleet.admin("w")::whyNotReady).isEmpty());
  }

  @Test
  void aNewNodeThatCannotReachItsSeedIsLetInByAnotherMember() {
    var fleet = Fleet.founded(1, 3, 4, 3);
    fleet.holes.add(Set.of("n4", "n1"));
    fleet.add(MemoryNode.info("n4"), Fleet.peers("n1"));
    fleet.add(MemoryNode.info("n5"), Fleet.peers("n1", "n4"));

    fleet.awaitThat("both have joined", () -> fleet.view().getNodesCount() == 5);
  }

  @Test
  void aNewNodeIsNotCapturedByAClusterThatKnowsOnlyItsAddress() {
    var fleet = Fleet.founded(1, 5, 4, 3);
    fleet.wipe("n4");
    fleet.wipe("n5");
    fleet.awaitThat("they are missed", () -> !fleet.view().getNodes(3).getUp());

    // Two machines of a cluster to be have the addresses of the two that were lost.
    fleet.add(MemoryNode.info("n5"), Fleet.peers("n4", "n5"));
    fleet.scheduler.runFor(60_000);
    assertThat(fleet.node("n5").view().getCluster()).isEmpty();
  }

  @Test
  void aNewNodeIsNotCapturedByTheLastNodeOfADeadCluster() {
    var fleet = Fleet.founded(1, 3, 4, 3);
    fleet.wipe("n1");
    fleet.wipe("n2");
    fleet.scheduler.runFor(10_000);

    fleet.add(MemoryNode.info("n2"), Fleet.peers("n1", "n2"));
    fleet.scheduler.runFor(60_000);
    assertThat(fleet.node("n2").view().getCluster()).isEmpty();
  }
}
