package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.cluster.ClusterOverview;
import dev.fermata.core.control.Views;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.memory.MemoryNode;
import dev.fermata.memory.MemoryRecords;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's only voter has rebooted, so its disk may be from before the group moved. */
class LoneVoterTest {
  private record Copy(MemoryDisk.Image disk, MemoryRecords records) {}

  private final Fleet fleet = new Fleet(1, 0);

  @Test
  void anOldDiskLeadsNothingUntilItsSeedsHaveAnswered() {
    foundOnN1(Fleet.peers("n1", "n2"));
    var old = copyOf("n1");
    fleet.add("n2");
    fleet.awaitThat("n2 has joined", () -> fleet.view().getNodesCount() == 2);
    drain("n1");

    fleet.cutOff.add("n2");
    rebootOn("n1", old);
    expectNoLeadAt("n1");
    assertThat(overviewAt("n1").sequencer().waiting().get("n1"))
        .contains("waiting to hear from " + Fleet.peers("n2").getFirst());

    fleet.cutOff.clear();
    fleet.awaitThat("n1 knows", () -> Views.groupsOn(fleet.node("n1").view(), "n1").isEmpty());
  }

  @Test
  void anOldDiskOfAShardLeadsNothingUntilTheControlGroupHasAnswered() {
    List.of("n1", "n2", "n3").forEach(fleet::add);
    fleet.found("n1", 3, 1);
    fleet.awaitRest();
    String node = fleet.view().getGroups(0).getReplicasList().contains("n1") ? "n2" : "n1";
    var old = copyOf(node);
    drain(node);

    fleet.cutOff.add(node);
    rebootOn(node, old);
    expectNoLeadAt(node);
  }

  @Test
  void anOldDiskLeadsNothingWhileItsGroupsMoveBack() {
    foundOnN1(Fleet.peers("n1", "n2"));
    var old = copyOf("n1");
    fleet.add("n2");
    fleet.awaitThat("n2 has joined", () -> fleet.view().getNodesCount() == 2);
    drain("n1");
    fleet.dropped = (_, packet) -> packet.hasReplication();
    fleet.<Outcome<Integer>>await(then -> fleet.admin("n2").drain("n1", false, then));
    fleet.awaitThat("a move begins", () -> !Views.groupsOn(fleet.view(), "n1").isEmpty());

    rebootOn("n1", old);
    fleet.scheduler.runFor(5_000);
    assertThat(groupsAt("n1"))
        .filteredOn(group -> group.replicas().contains("n1"))
        .isNotEmpty()
        .allMatch(group -> group.waiting().getOrDefault("n1", "").contains("older than"));

    fleet.dropped = (_, _) -> false;
    fleet.awaitRest();
  }

  @Test
  void anOldDiskLeadsNothingOnceItsGroupsHaveMovedAwayAndBack() {
    List.of("n1", "n2").forEach(fleet::add);
    fleet.found("n1", 4, 1);
    fleet.awaitRest();
    String node = fleet.view().getGroups(0).getReplicasList().contains("n1") ? "n2" : "n1";
    var held = Views.groupsOn(fleet.view(), node);
    var old = copyOf(node);
    drain(node);
    fleet.<Outcome<Integer>>await(then -> fleet.admin(node).drain(node, false, then));
    fleet.scheduler.runFor(30_000);
    fleet.awaitRest();
    assertThat(Views.groupsOn(fleet.view(), node)).containsAnyElementsOf(held);

    rebootOn(node, old);
    expectNoLeadAt(node);
    rebootOn(node, copyOf(node));
    expectNoLeadAt(node);
  }

  @Test
  void norIfItsNodeRebootsAgainJustAfterItHasHeardOfThoseMoves() {
    String node = foundAndPickANodeWithOnlyShards();
    var old = copyOf(node);
    moveAwayAndBack(node);

    rebootTwiceOn(node, old);
    expectNoLeadAt(node);
  }

  /** This disk expects a move to its node to end, so only its short log gives it away. */
  @Test
  void norIfItWasCopiedJustBeforeAnEarlierMoveToItEnded() {
    String node = foundAndPickANodeWithOnlyShards();
    drain(node);
    var old = copyOf(node);
    fleet.admin(node).drain(node, false, _ -> {});
    for (int millis = 0; millis < 60_000 && !holdsAShardAlone(node); millis++) {
      old = copyOf(node);
      fleet.scheduler.runFor(1);
    }
    fleet.awaitRest();
    moveAwayAndBack(node);

    rebootOn(node, old);
    expectNoLeadAt(node);
  }

  /** It would take back the keys that it has given away, with their old tuples. */
  @Test
  void norIfItsShardsHaveSplit() {
    String node = foundAndPickANodeWithOnlyShards();
    var held = Views.groupsOn(fleet.view(), node);
    var old = copyOf(node);
    fleet.<Outcome<Integer>>await(then -> fleet.admin(node).reshard(8, then));
    fleet.awaitThat("all have split", () -> Groups.shardCount(fleet.view()) == 8);

    assertThat(Views.groupsOn(fleet.view(), node)).containsAnyElementsOf(held);

    rebootOn(node, old);
    expectNoLeadAt(node);
  }

  /** The new shard also reports a split, but it does not know how long its parent's log is. */
  @Test
  void norIfOnlyTheNewShardHasSaidThatTheSplitIsDone() {
    String node = foundAndPickANodeWithOnlyShards();
    int parent = Views.groupsOn(fleet.view(), node).getFirst();
    var old = copyOf(node);
    fleet.dropped =
        (_, packet) ->
            packet.getRequest().getControl().hasServingShards()
                && packet.getRequest().getControl().getSplitIndex() > 0;
    fleet.<Outcome<Integer>>await(then -> fleet.admin(node).reshard(8, then));
    int child = 4 + Groups.shardOfGroup(parent);
    fleet.awaitThat("its new shard serves", () -> Groups.shardCount(fleet.view()) > child);

    rebootOn(node, old);
    fleet.dropped = (_, _) -> false;
    fleet.scheduler.runFor(60_000);
    assertThat(groupsAt(node).get(parent).leader()).as("the leader of its parent").isNull();
  }

  @Test
  void aSoundDiskRebootsUnattendedAfterASplit() {
    String node = foundAndPickANodeWithOnlyShards();
    fleet.<Outcome<Integer>>await(then -> fleet.admin(node).reshard(8, then));
    fleet.awaitThat("all have split", () -> Groups.shardCount(fleet.view()) == 8);

    rebootOn(node, copyOf(node));
    fleet.scheduler.runFor(60_000);
    assertThat(groupsAt(node)).extracting(ClusterOverview.Group::leader).doesNotContainNull();
  }

  @Test
  void anOldDiskThatAnOperatorHasTrustedRebootsUnattendedFromThenOn() {
    String node = foundAndPickANodeWithOnlyShards();
    var old = copyOf(node);
    moveAwayAndBack(node);
    rebootOn(node, old);
    expectNoLeadAt(node);
    fleet.await(fleet.admin(node)::trustDisk);
    fleet.scheduler.runFor(10_000);
    assertThat(groupsAt(node)).extracting(ClusterOverview.Group::leader).contains(node);

    rebootOn(node, copyOf(node));
    fleet.scheduler.runFor(60_000);
    assertThat(groupsAt(node)).extracting(ClusterOverview.Group::leader).contains(node);
  }

  @Test
  void anOldDiskOfTheControlGroupLeadsNothingIfAnotherNodeHasANewerView() {
    foundOnN1(Fleet.peers("n1", "n2"));
    fleet.add(MemoryNode.info("n2").toBuilder().setStorage(false).build(), Fleet.peers("n1"));
    fleet.awaitThat("n2 has joined", () -> fleet.view().getNodesCount() == 2);
    var old = copyOf("n1");
    fleet.<Outcome<Integer>>await(then -> fleet.admin("n1").reshard(3, then));
    fleet.scheduler.runFor(20_000);

    rebootOn("n1", old);
    expectNoLeadAt("n1");
  }

  /** A sound disk may lack the newest view, or the news that its last entries are committed. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void soundDisksAreNotTakenForOldWhileTheirGroupsMove(long seed) {
    var random = new Random(seed);
    var nodes = List.of("n1", "n2", "n3");
    nodes.forEach(fleet::add);
    fleet.found("n1", 4, 1);
    fleet.awaitRest();
    for (int round = 0; round < 12; round++) {
      String node = nodes.get(round / 2 % nodes.size());
      boolean draining = round % 2 == 0;
      fleet.admin(node).drain(node, draining, _ -> {});
      fleet.scheduler.runFor(random.nextInt(1 << random.nextInt(1, 12)));
      nodes.forEach(it -> rebootOn(it, copyOf(it)));
      fleet.awaitRest();
    }
  }

  @Test
  void aClusterOfOneRebootsUnattended() {
    foundOnN1(Fleet.peers("n1"));
    rebootOn("n1", copyOf("n1"));
    fleet.awaitRest();
  }

  @Test
  void allNodesRebootUnattended() {
    List.of("n1", "n2", "n3").forEach(fleet::add);
    fleet.found("n1", 3, 1);
    fleet.awaitRest();
    List.of("n1", "n2", "n3").forEach(node -> rebootOn(node, copyOf(node)));
    fleet.awaitRest();
  }

  @Test
  void aDrainedNodeIsNotWaitedForOnceItHasLeftTheViewAndTheSeeds() {
    drainN1ToN2AndStopIt();
    fleet.awaitThat("n1 is forgotten", () -> fleet.view().getNodesCount() == 1);
    fleet.machines.get("n2").seeds = Fleet.peers("n2");

    rebootOn("n2", copyOf("n2"));
    fleet.scheduler.runFor(60_000);

    assertThat(groupsAt("n2")).extracting(ClusterOverview.Group::leader).containsOnly("n2");
  }

  /** This disk looks just like an old one, whose drained peer has since taken over. */
  @Test
  void untilThenItIsNamedAndAnOperatorCanEndTheWait() {
    drainN1ToN2AndStopIt();

    rebootOn("n2", copyOf("n2"));
    expectNoLeadAt("n2");
    assertThat(overviewAt("n2").sequencer().waiting().get("n2"))
        .contains("waiting to hear from n1", "unsafe-trust-disk");

    fleet.await(fleet.admin("n2")::trustDisk);
    fleet.awaitRest();
  }

  @Test
  void anOldDiskLeadsNothingThoughItKnowsItsSuccessorAsWithoutStorage() {
    foundOnN1(Fleet.peers("n1"));
    fleet.add(MemoryNode.info("n2").toBuilder().setStorage(false).build(), Fleet.peers("n1"));
    fleet.awaitThat("n2 has joined", () -> fleet.view().getNodesCount() == 2);
    fleet.scheduler.runFor(2_000);
    var old = copyOf("n1");
    fleet.kill("n2");
    fleet.machines.get("n2").info = MemoryNode.info("n2");
    fleet.start("n2");
    drain("n1");

    fleet.cutOff.add("n2");
    rebootOn("n1", old);
    expectNoLeadAt("n1");

    fleet.cutOff.clear();
    fleet.awaitThat("n1 knows", () -> Views.groupsOn(fleet.node("n1").view(), "n1").isEmpty());
  }

  @Test
  void anOldDiskLeadsNothingThoughItKnowsItsSuccessorAsDrained() {
    foundOnN1(Fleet.peers("n1", "n2"));
    fleet.add("n2");
    fleet.awaitThat("n2 has joined", () -> fleet.view().getNodesCount() == 2);
    drain("n2");
    fleet.scheduler.runFor(2_000);
    var old = copyOf("n1");
    fleet.<Outcome<Integer>>await(then -> fleet.admin("n1").drain("n2", false, then));
    drain("n1");

    fleet.cutOff.add("n2");
    rebootOn("n1", old);
    expectNoLeadAt("n1");
  }

  @Test
  void aSoundDiskLeadsThoughOneOfItsLinksIsBroken() {
    List.of("n1", "n2").forEach(fleet::add);
    fleet.found("n1", 2, 1);
    fleet.add(MemoryNode.info("n3").toBuilder().setStorage(false).build(), Fleet.peers("n1"));
    fleet.awaitThat("n3 has joined", () -> fleet.view().getNodesCount() == 3);
    fleet.awaitRest();
    String node = fleet.view().getGroups(0).getPreferredLeader();
    fleet.holes.add(Set.of(node, node.equals("n1") ? "n2" : "n1"));

    rebootOn(node, copyOf(node));
    fleet.scheduler.runFor(120_000);

    assertThat(overviewAt(node).sequencer().leader())
        .as("the control group's leader")
        .isEqualTo(node);
  }

  @Test
  void anOldDiskLearnsOfItsSuccessorBehindABrokenLink() {
    foundOnN1(Fleet.peers("n1", "n2"));
    fleet.add("n2");
    fleet.add(MemoryNode.info("n3").toBuilder().setStorage(false).build(), Fleet.peers("n1"));
    fleet.awaitThat("both have joined", () -> fleet.view().getNodesCount() == 3);
    fleet.scheduler.runFor(2_000);
    var old = copyOf("n1");
    fleet.dropped = (to, packet) -> to.equals("n3") && !packet.hasRelay();
    drain("n1");

    fleet.holes.add(Set.of("n1", "n2"));
    rebootOn("n1", old);
    expectNoLeadAt("n1");
    assertThat(Views.groupsOn(fleet.node("n1").view(), "n1")).isEmpty();
  }

  @Test
  void anOperatorCanEndTheWait() {
    foundOnN1(Fleet.peers("n1", "n2"));
    rebootOn("n1", copyOf("n1"));
    expectNoLeadAt("n1");
    fleet.await(fleet.admin("n1")::trustDisk);
    fleet.awaitRest();
  }

  private void foundOnN1(List<String> seeds) {
    fleet.add(MemoryNode.info("n1"), seeds);
    assertThat(fleet.found("n1", 2, 1)).isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
  }

  private String foundAndPickANodeWithOnlyShards() {
    List.of("n1", "n2").forEach(fleet::add);
    return foundAndPickTheNodeWithOnlyShards();
  }

  private String foundAndPickTheNodeWithOnlyShards() {
    fleet.found("n1", 4, 1);
    fleet.awaitRest();
    return fleet.view().getGroups(0).getReplicasList().contains("n1") ? "n2" : "n1";
  }

  private void moveAwayAndBack(String node) {
    drain(node);
    fleet.<Outcome<Integer>>await(then -> fleet.admin(node).drain(node, false, then));
    fleet.scheduler.runFor(30_000);
    fleet.awaitRest();
  }

  private boolean holdsAShardAlone(String node) {
    return fleet.node(node).view().getGroupsList().stream()
        .anyMatch(group -> group.getReplicasList().equals(List.of(node)));
  }

  private void drainN1ToN2AndStopIt() {
    foundOnN1(Fleet.peers("n1"));
    fleet.add(MemoryNode.info("n2"), Fleet.peers("n1"));
    fleet.awaitThat("n2 has joined", () -> fleet.view().getNodesCount() == 2);
    drain("n1");
    fleet.kill("n1");
  }

  private void drain(String node) {
    fleet.awaitThat(node + " is empty", () -> fleet.drain(node).equals(new Outcome.Done<>(0)));
  }

  private Copy copyOf(String node) {
    var machine = fleet.machines.get(node);
    return new Copy(machine.disk.image(), machine.records.copy());
  }

  private void rebootOn(String node, Copy copy) {
    var machine = fleet.machines.get(node);
    fleet.kill(node);
    machine.disk.restore(copy.disk);
    machine.disk.cutPower();
    machine.records = copy.records;
    fleet.start(node);
  }

  /** The second reboot comes as soon as the node has saved the current view. */
  private void rebootTwiceOn(String node, Copy old) {
    long version = fleet.view().getVersion();
    rebootOn(node, old);
    assertThat(
            fleet.scheduler.runUntil(() -> fleet.node(node).view().getVersion() >= version, 10_000))
        .isTrue();
    rebootOn(node, copyOf(node));
  }

  private void expectNoLeadAt(String node) {
    fleet.scheduler.runFor(60_000);
    assertThat(groupsAt(node)).extracting(ClusterOverview.Group::leader).doesNotContain(node);
  }

  private List<ClusterOverview.Group> groupsAt(String node) {
    var overview = overviewAt(node);
    return Stream.concat(Stream.of(overview.sequencer()), overview.shards().stream()).toList();
  }

  private ClusterOverview overviewAt(String node) {
    return fleet.await(fleet.admin(node)::cluster);
  }
}
