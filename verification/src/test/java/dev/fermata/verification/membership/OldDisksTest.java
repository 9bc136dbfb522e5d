package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.ClusterOverview;
import dev.fermata.core.cluster.SetupWarnings;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.memory.MemoryRecords;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.host.TokenStoreMark;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No set-up of several nodes answers from an old copy of a disk. */
class OldDisksTest {
  private record Copy(MemoryDisk.Image disk, MemoryRecords records) {}

  private static final ByteString PUT =
      ByteString.copyFromUtf8("{\"put\":[{\"channel\":\"notes\",\"key\":\"k\",\"tuple\":{}}]}");

  private Fleet fleet;

  @Test
  void membersThatHaveLeftWaitForThePresentOnes() {
    fleet = Fleet.withTokenStore(3, 1);
    formerMembersReturn(() -> {}, "from before the group's last move");
  }

  @Test
  void theyAlsoWaitWithoutATokenStore() {
    fleet = Fleet.founded(1, 3, 1, 3);
    formerMembersReturn(() -> {}, "an operator must decide");
  }

  @Test
  void andIfTheStoreWasSetAfterTheMoves() {
    fleet = Fleet.founded(1, 3, 1, 3);
    formerMembersReturn(
        () -> {
          fleet.useANewTokenStore();
          TokenStoreMark.write(fleet.tokenStore, "new");
          for (var node : List.of("n1", "n4", "n5")) {
            fleet.kill(node);
            fleet.start(node);
            fleet.scheduler.runFor(5_000);
          }
        },
        "from before the group's last move");
  }

  @Test
  void andIfNoLeaderHasRunWithThatStoreYet() {
    fleet = Fleet.founded(1, 3, 1, 3);
    formerMembersReturn(this::addATokenStore, "too new to know");
  }

  @Test
  void andIfAnotherClusterWasFoundedWithIt() {
    fleet = Fleet.founded(1, 3, 1, 3);
    formerMembersReturn(
        () -> {
          fleet.useANewTokenStore();
          var stores = fleet.tokenStore.on(fleet.scheduler.newLoop());
          var founder = new TokenStore(stores, "", () -> "", "m1");
          fleet.<String>await(then -> founder.mark("theirs", "another", then, Assertions::fail));
        },
        "too new to know");
  }

  @Test
  void andIfSomeNodesStillRunWithoutIt() {
    fleet = Fleet.founded(1, 3, 1, 3);
    formerMembersReturn(() -> addATokenStoreTo("n1", "n4"), "too new to know");
  }

  @Test
  void andOnceAllRunWithIt() {
    fleet = Fleet.founded(1, 3, 1, 3);
    formerMembersReturn(
        () -> addATokenStoreTo("n1", "n4", "n5"), "from before the group's last move");
  }

  @Test
  void anAddedStoreEndsTheWaitAfterAPowerCutOnceAllHaveRunWithIt() {
    fleet = Fleet.founded(1, 3, 1, 3);
    addATokenStoreTo("n1", "n2", "n3");
    put("n1");
    List.of("n1", "n2", "n3").forEach(node -> rebootOn(node, copyOf(node)));
    assertThat(copiesAt("n1")).hasValue(1);
  }

  private void addATokenStore() {
    fleet.useANewTokenStore();
    TokenStoreMark.write(fleet.tokenStore, "new");
  }

  private void addATokenStoreTo(String... nodes) {
    addATokenStore();
    for (var node : nodes) {
      fleet.kill(node);
      fleet.start(node);
      fleet.scheduler.runFor(5_000);
    }
  }

  @Test
  void andIfTheyFindABareMountPoint() {
    fleet = Fleet.withTokenStore(3, 1);
    formerMembersReturn(fleet::useANewTokenStore, "it is not marked as a token store");
  }

  /** Of today's replicas n1, n4 and n5, only n1 has an old disk. */
  private void formerMembersReturn(Runnable afterTheMoves, String reason) {
    var oldN1 = copyOf("n1");
    var oldN2 = copyOf("n2");
    fleet.kill("n3");
    for (var leaver : List.of("n3", "n2")) {
      fleet.add(leaver.equals("n3") ? "n4" : "n5");
      drain(leaver);
    }
    put("n1");
    afterTheMoves.run();

    fleet.cutOff.addAll(Set.of("n4", "n5"));
    rebootOn("n1", oldN1);
    rebootOn("n2", oldN2);
    fleet.start("n3");

    assertThat(copiesAt("n1")).isEmpty();
    assertThat(reasonsAt("n1")).contains(reason);
  }

  @Test
  void aStoreThatLostItsMarkIsUsedOnceItIsMarked() {
    fleet = Fleet.withTokenStore(3, 1);
    put("n1");
    fleet.tokenStore.delete("fermata-token-store");
    List.of("n1", "n2", "n3").forEach(node -> rebootOn(node, copyOf(node)));
    assertThat(copiesAt("n1")).isEmpty();
    assertThat(reasonsAt("n1")).contains("fermata mark-token-store");

    TokenStoreMark.write(fleet.tokenStore, "late");
    assertThat(copiesAt("n1")).hasValue(1);
  }

  /** It has no record of its founding, so it may have been added after the last move. */
  @Test
  void aStoreOfAnEarlierReleaseVouchesOnlyOnceALeaderHasRunWithIt() {
    fleet = Fleet.withTokenStore(3, 1);
    put("n1");
    fleet.tokenStore.delete("tokens/" + fleet.view().getCluster() + "/founding");
    var nodes = List.of("n1", "n2", "n3");
    nodes.forEach(node -> rebootOn(node, copyOf(node)));
    assertThat(copiesAt("n1")).isEmpty();
    assertThat(reasonsAt("n1")).contains("too new to know", "unsafe-trust-disk");

    nodes.forEach(node -> fleet.await(fleet.admin(node)::trustDisk));
    assertThat(copiesAt("n1")).hasValue(1);

    nodes.forEach(node -> rebootOn(node, copyOf(node)));
    assertThat(copiesAt("n1")).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneReplicaAmongSeveralNodesWaitsAfterAReboot(boolean hasMovedAway) {
    fleet = Fleet.founded(1, 3, 1, 1);
    var node = fleet.view().getGroups(1).getReplicas(0);
    var old = copyOf(node);
    put(node);
    if (hasMovedAway) {
      drain(node);
      fleet.cutOff.add(node);
    }

    rebootOn(node, old);

    assertThat(copiesAt(node)).isEmpty();
    assertThat(reasonsAt(node)).contains("no other replica to ask", "unsafe-trust-disk");
  }

  /** The copy's own view has one node, so only the seeds tell that there may be another. */
  @Test
  void soDoesADiskThatWasCopiedBeforeTheSecondNodeJoined() {
    fleet = Fleet.founded(1, 1, 1, 1);
    assertThat(fleet.machines.get("n1").seeds).containsAll(Fleet.peers("n2"));
    var old = copyOf("n1");
    put("n1"); // Under an earlier release, n2 could now join and take over.

    rebootOn("n1", old);

    assertThat(copiesAt("n1")).isEmpty();
    assertThat(reasonsAt("n1")).contains("no other replica to ask", "--seeds");
  }

  @Test
  void anOperatorEndsThatWaitAndCanDrainTheClusterDownToOneNode() {
    fleet = Fleet.founded(1, 2, 2, 1);
    assertThat(SetupWarnings.of(fleet.view())).singleElement().asString().contains("drain all");
    put("n1");
    for (var node : List.of("n1", "n2")) {
      rebootOn(node, copyOf(node));
      fleet.scheduler.runFor(1_000);
      fleet.await(fleet.admin(node)::trustDisk);
    }
    assertThat(copiesAt("n1")).hasValue(1);

    drain("n2");
    fleet.kill("n2");
    fleet.awaitThat("n2 is forgotten", () -> fleet.view().getNodesCount() == 1);
    assertThat(SetupWarnings.of(fleet.view())).isEmpty();
    fleet.machines.get("n1").seeds = Fleet.peers("n1");
    rebootOn("n1", copyOf("n1"));
    assertThat(copiesAt("n1")).as("a cluster of one reboots unattended").hasValue(1);
  }

  private void drain(String node) {
    fleet.awaitThat(node + " is empty", () -> fleet.drain(node).equals(new Outcome.Done<>(0)));
  }

  private void put(String node) {
    Outcome<Status> outcome = fleet.await(then -> clients(node).transact("put", PUT, then));
    assertThat(outcome.toString()).contains("committed: true");
  }

  /** Empty if a read, a little later, gets no answer. */
  private OptionalLong copiesAt(String node) {
    fleet.scheduler.runFor(15_000);
    var notes = Query.newBuilder().setPattern(Patterns.any(Limits.channel("notes", "k"))).build();
    Outcome<Snapshots.Reading> read =
        fleet.await(then -> clients(node).read(List.of(notes), 10, null, then));
    return read instanceof Outcome.Done<Snapshots.Reading>(var page)
        ? OptionalLong.of(page.results().getFirst().stream().mapToLong(Row::getCount).sum())
        : OptionalLong.empty();
  }

  private String reasonsAt(String node) {
    ClusterOverview overview = fleet.await(fleet.admin(node)::cluster);
    return overview.shards().getFirst().waiting().toString();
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

  private ClientService clients(String node) {
    return fleet.node(node).lane(1).clientService();
  }
}
