package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.view.Views;
import dev.fermata.memory.MemoryLoop;
import dev.fermata.memory.MemoryNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The cluster leaves a node that is slow, silent or drained, and does not flap. In virtual time.
 */
class SlowNodeTest {
  enum Degradation {
    DELAY("round trip"),
    SLOW_DISK("sync"),
    THROTTLED("lag");

    final String reason;

    Degradation(String reason) {
      this.reason = reason;
    }
  }

  private Fleet fleet;
  private Load load;
  private Loop.Timer throttle = () -> {};

  private void start(long seed, int nodes) {
    fleet = Fleet.founded(seed, nodes, 6, 3);
    load = new Load(fleet);
    fleet.awaitRest();
  }

  private void startInZones(int nodes) {
    fleet = new Fleet(1, 0);
    for (int n = 1; n <= nodes; n++) {
      var info = MemoryNode.info("n" + n).toBuilder().setZone("z" + n % 3).build();
      fleet.add(info, Fleet.peers("n1", "n2", "n3"));
    }
    fleet.found("n1", 3, 3);
    fleet.awaitRest();
    fleet.scheduler.runFor(2_000);
  }

  @ParameterizedTest
  @CsvSource({
    "DELAY, 3, false",
    "DELAY, 6, true",
    "SLOW_DISK, 3, true",
    "SLOW_DISK, 6, false",
    "THROTTLED, 3, false",
    "THROTTLED, 6, true"
  })
  void aSlowNodeLosesItsLeadsAndItsReadinessAndGetsThemBack(
      Degradation degradation, int nodes, boolean leadsControl) {
    start(nodes, nodes);
    var victim = leaders().get(leadsControl ? 0 : 1);

    setSlow(victim, degradation, true);
    fleet.scheduler.runFor(4_000);
    assertThat(leaders()).doesNotContain(victim);
    assertThat(whyNotReady(victim)).singleElement().asString().contains(degradation.reason);
    assertThat(changesOfLeaderIn(60_000)).isZero();
    assertThat(unready()).containsExactly(victim);

    setSlow(victim, degradation, false);
    fleet.awaitRest();
    assertThat(leaders()).contains(victim);
    assertThat(unready()).isEmpty();
    load.verify();
  }

  @Test
  void amongMoreMachinesThanShardsItsLeadGoesToAnIdleOneAndStaysThere() {
    start(1, 10);
    fleet.scheduler.runFor(10_000); // New leaders are not judged.
    var victim = leaders().get(1);
    var replicas = replicas();

    setSlow(victim, Degradation.THROTTLED, true);
    fleet.scheduler.runFor(4_000);
    assertThat(leaders()).doesNotContain(victim);
    fleet.scheduler.runFor(10_000);
    assertThat(leaders()).doesNotHaveDuplicates();

    setSlow(victim, Degradation.THROTTLED, false);
    assertThat(changesOfLeaderIn(40_000)).isZero();
    assertThat(unready()).isEmpty();
    assertThat(replicas()).isEqualTo(replicas);
    load.verify();
  }

  @Test
  void thereAMachineThatLosesTimeToItsHostGivesUpItsLeadAndStaysReady() {
    start(1, 10);
    var victim = leaders().get(1);
    for (var node : fleet.view().getNodesList()) {
      var measurements = fleet.node(node.getId()).state().routing().measurements();
      measurements.onSteal(node.getId().equals(victim) ? 750 : 50, true);
    }

    fleet.scheduler.runFor(30_000);
    assertThat(leaders()).doesNotContain(victim).doesNotHaveDuplicates();
    assertThat(unready()).isEmpty();
    assertThat(changesOfLeaderIn(30_000)).isZero();
    load.verify();
  }

  @Test
  void aLastingDelayIsNotMistakenForTheDistanceBetweenZonesEvenAfterARestart() {
    startInZones(3);
    setSlow("n2", Degradation.DELAY, true);
    fleet.scheduler.runFor(330_000);
    assertThat(unready()).containsExactly("n2");

    fleet.kill("n2");
    fleet.start("n2");
    fleet.scheduler.runFor(30_000);
    assertThat(unready()).containsExactly("n2");
  }

  @Test
  void aWholeZoneThatIsFurtherAwayThanBeforeReturnsToService() {
    startInZones(6);
    List.of("n2", "n5").forEach(node -> fleet.extraDelayMillis.put(node, 30L));
    fleet.scheduler.runFor(10_000);
    assertThat(unready()).containsExactly("n2", "n5");
    fleet.awaitThat("the zone is back", () -> unready().isEmpty());
  }

  @Test
  void aNodeIsNotBlamedForTwoSlowNodesThatShareAllItsGroups() {
    startInZones(9);
    var groups = fleet.view().getGroupsList();
    var sound =
        fleet.machines.keySet().stream()
            .filter(node -> !groups.getFirst().getReplicasList().contains(node))
            .findFirst()
            .orElseThrow();
    var slow =
        groups.stream()
            .filter(group -> group.getReplicasList().contains(sound))
            .flatMap(group -> group.getReplicasList().stream())
            .filter(node -> !node.equals(sound))
            .distinct()
            .toList();
    assertThat(slow).hasSize(2);

    slow.forEach(node -> setSlow(node, Degradation.DELAY, true));
    fleet.scheduler.runFor(10_000);
    assertThat(unready()).containsExactlyInAnyOrderElementsOf(slow);
  }

  @Test
  void aControlLeaderWhoseLaneWaitsForItsDiskStillSetsItselfAside() {
    start(1, 6);
    var victim = leaders().getFirst();
    var lane = fleet.node(victim).loops().getFirst();
    setSlow(victim, Degradation.SLOW_DISK, true);
    Runnable missTheCache =
        () -> {
          lane.pause();
          fleet.scheduler.after(300, lane::resume);
        };
    fleet.scheduler.newLoop().every(305, missTheCache);

    fleet.scheduler.runFor(3_000);
    assertThat(fleet.view().getNodesList()).filteredOn(NodeInfo::hasSlow).hasSize(1);
  }

  @Test
  void aNodeThatCannotSaveTheViewCountsAsDownAndItsDiskIsNamed() {
    start(1, 3);
    var victim = leaders().get(0).equals("n2") ? "n3" : "n2";
    fleet.node(victim).loops().forEach(loop -> loop.setOffloadMillis(60_000));
    fleet.add("n4"); // A new view.
    fleet.awaitThat("it is down", () -> !Views.isUp(fleet.view(), victim));
    fleet.machines.get(victim).disk.setSyncMillis(400);
    fleet.scheduler.runFor(4_000);

    var node = Views.node(fleet.view(), victim).orElseThrow();
    assertThat(node.getUp()).isFalse();
    assertThat(Views.describe(node.getSlow())).contains("disk");
  }

  @Test
  void nobodyIsBlamedIfAllAreSlow() {
    start(1, 6);
    fleet.machines.keySet().forEach(node -> setSlow(node, Degradation.DELAY, true));
    assertThat(changesOfLeaderIn(60_000)).isZero();
    assertThat(unready()).isEmpty();
  }

  @Test
  void nobodyIsSetAsideUntilARestartedClusterHasHadTimeToCatchUp() {
    start(1, 3);
    var nodes = List.of("n1", "n2", "n3");
    nodes.forEach(fleet::kill);
    nodes.forEach(fleet::start);
    setSlow("n2", Degradation.THROTTLED, true);
    fleet.scheduler.runFor(ControlTimings.RECOVERY_MILLIS - 1_000);
    assertThat(fleet.view().getNodesList()).noneMatch(NodeInfo::hasSlow);

    fleet.scheduler.runFor(5_000);
    assertThat(unready()).containsExactly("n2");
  }

  @Test
  void onlyAMinorityIsSetAside() {
    start(1, 3);
    setSlow("n1", Degradation.SLOW_DISK, true);
    fleet.scheduler.runFor(10_000);
    setSlow("n2", Degradation.THROTTLED, true);
    fleet.scheduler.runFor(30_000);
    assertThat(fleet.view().getNodesList()).filteredOn(NodeInfo::hasSlow).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 12_000, 40_000})
  void aNodeThatIsSlowByTurnsIsTriedEverMoreRarely(long turnMillis) {
    start(1, 3);
    long leads = leaders().stream().filter("n1"::equals).count();
    long changes = 0;
    for (long at = 0; at < 480_000; at += turnMillis) {
      setSlow("n1", Degradation.DELAY, at / turnMillis % 2 == 0);
      changes += changesOfLeaderIn(turnMillis);
    }
    assertThat(changes).isBetween(leads, 7 * leads);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aSilentLeaderIsReplacedWithinAThirdOfASecond(long seed) {
    start(seed, 6);
    int group = (int) seed % 2;
    var victim = leaders().get(group);
    var router = fleet.node("client1").lane(1).router();
    var request =
        group == Groups.CONTROL
            ? Request.newBuilder().setControl(ControlRequest.newBuilder().setRefresh(0))
            : Request.newBuilder().setCensus(Census.getDefaultInstance());

    fleet.node(victim).vanish();
    long diedAt = fleet.scheduler.millis();
    fleet.<Response>await(then -> router.ask(group, request.build(), then));

    assertThat(fleet.scheduler.millis() - diedAt).isLessThan(300);
  }

  @Test
  void aNodeThatReturnsGetsItsLeadsBackOneAfterAnother() {
    start(1, 3);
    long leads = leaders().stream().filter("n2"::equals).count();
    fleet.scheduler.runFor(10_000); // A new cluster corrects its first elections at once.
    fleet.kill("n2");
    fleet.scheduler.runFor(5_000);
    fleet.start("n2");

    assertThat(changesOfLeaderIn(7_000)).isZero();
    for (long back = 0; back < leads; back++) {
      long before = back;
      fleet.awaitThat("it gets a lead", () -> Collections.frequency(leaders(), "n2") > before);
      assertThat(Collections.frequency(leaders(), "n2")).isEqualTo(before + 1);
    }
  }

  @Test
  void aDrainedNodeGivesUpItsLeadsBeforeItsReplicas() {
    start(1, 6);
    var victim = leaders().get(1);
    long began = fleet.scheduler.millis();
    fleet.drain(victim);
    fleet.scheduler.runFor(began + 1_500 - fleet.scheduler.millis());
    assertThat(leaders()).doesNotContain(victim);
  }

  private void setSlow(String node, Degradation degradation, boolean slow) {
    var loops = fleet.node(node).loops();
    switch (degradation) {
      case DELAY -> fleet.extraDelayMillis.put(node, slow ? 50L : 0);
      case SLOW_DISK -> {
        fleet.machines.get(node).disk.setSyncMillis(slow ? 400 : 1);
        loops.forEach(loop -> loop.setOffloadMillis(slow ? 800 : 1));
      }
      case THROTTLED -> {
        throttle.cancel();
        Runnable stopAWhile =
            () -> {
              loops.forEach(MemoryLoop::pause);
              fleet.scheduler.after(80, () -> loops.forEach(MemoryLoop::resume));
            };
        throttle = slow ? fleet.scheduler.newLoop().every(100, stopAWhile) : () -> {};
      }
    }
  }

  /** By group, and empty for one without a leader. */
  private List<String> leaders() {
    var overview = fleet.overview();
    return Stream.concat(Stream.of(overview.sequencer()), overview.shards().stream())
        .map(group -> Objects.requireNonNullElse(group.leader(), ""))
        .toList();
  }

  private List<List<String>> replicas() {
    return fleet.view().getGroupsList().stream()
        .map(it -> List.copyOf(it.getReplicasList()))
        .toList();
  }

  private long changesOfLeaderIn(long millis) {
    long changes = 0;
    long end = fleet.scheduler.millis() + millis;
    var known = new ArrayList<>(leaders());
    while (fleet.scheduler.millis() < end) {
      fleet.scheduler.runFor(250);
      var now = leaders();
      for (int group = 0; group < now.size(); group++) {
        var leader = now.get(group);
        changes += leader.isEmpty() || known.set(group, leader).equals(leader) ? 0 : 1;
      }
    }
    return changes;
  }

  private List<String> whyNotReady(String node) {
    return fleet.await(fleet.admin(node)::whyNotReady);
  }

  private List<String> unready() {
    return fleet.machines.keySet().stream().filter(node -> !whyNotReady(node).isEmpty()).toList();
  }
}
