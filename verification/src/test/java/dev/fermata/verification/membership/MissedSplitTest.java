package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.memory.MemoryNode;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes hold five replicas, and a resharding ends while n4 and n5 are dead. */
class MissedSplitTest {
  private static final int KEYS = 20;

  private Fleet fleet = Fleet.founded(1, 5, 1, 5);

  @ParameterizedTest
  @ValueSource(strings = {"n3", "n2 n3"})
  void thoseThatMissedASplitStandInForAnyMinority(String lost) {
    splitWithoutTwo();
    Stream.of(lost.split(" ")).forEach(fleet::wipe);
    Stream.of("n4", "n5").forEach(fleet::start);
    assertAllKeysAreThere();
  }

  @Test
  void soDoTheyIfTheyRestartBeforeTheyHearFromALeader() {
    splitWithoutTwo();
    fleet.wipe("n3");
    fleet.kill("n2");
    for (var node : new String[] {"n4", "n5"}) {
      fleet.start(node);
      fleet.awaitThat("it has heard", () -> Groups.shardCount(fleet.node(node).view()) == 2);
      fleet.kill(node);
    }
    Stream.of("n4", "n5").forEach(fleet::start);
    assertAllKeysAreThere();
  }

  /** The members are chosen again, which voids the replica that n4 has created. */
  @Test
  void soDoesOneThatHadCreatedAReplicaForEarlierMembers() {
    putAllKeys();
    fleet.cutOff.add("n5");
    reshard();
    fleet.kill("n5");
    fleet.cutOff.clear();
    fleet.kill("n4");
    fleet.kill("n3");
    fleet.start("n3");
    awaitTheSplit();
    Stream.of("n2", "n3").forEach(fleet::wipe);
    Stream.of("n4", "n5").forEach(fleet::start);
    assertAllKeysAreThere();
  }

  /**
   * As for an older shard, all voters and the token store are needed then, but only one has lost
   * data.
   */
  @Test
  void afterARebootTheyAreStillNoLostDisks() {
    fleet = Fleet.withTokenStore(5, 1);
    splitWithoutTwo();
    fleet.wipe("n3");
    Stream.of("n4", "n5").forEach(node -> fleet.machines.get(node).disk.cutPower());
    Stream.of("n3", "n4", "n5").forEach(fleet::start);
    assertAllKeysAreThere();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatHasSinceLostItsReplicaDoesNotPassForAbsent(boolean reboots) {
    splitWithoutTwo();
    Stream.of("n4", "n5").forEach(fleet::start);
    fleet.awaitRest();
    Stream.of("n1", "n2", "n3").forEach(fleet::kill);
    fleet.wipe("n4");
    if (reboots) {
      fleet.machines.get("n4").disk.cutPower();
    }
    fleet.machines.get("n4").seeds = Fleet.peers("n5");
    fleet.start("n4");
    assertThat(whyN4Waits()).containsAnyOf("its disk is older", "its disk is empty");
  }

  @Test
  void norDoesAnotherMachineWithItsId() {
    splitWithoutTwo();
    Stream.of("n2", "n3").forEach(fleet::kill);
    fleet.add(MemoryNode.info("n4"), Fleet.peers("n1"));
    assertThat(whyN4Waits()).contains("its disk is empty");
  }

  /**
   * The first machine of n4 creates a replica for members that are chosen again after n4 has moved,
   * with its disk. Its mark says nothing of what the second machine has acknowledged.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesTheMachineThatItHasMovedFrom(boolean withAnOldCopyOfTheSecondDisk) {
    fleet.cutOff.add("n5");
    reshard();
    fleet.kill("n5");
    fleet.cutOff.clear();
    fleet.scheduler.runFor(1_000);
    var first = moveToAnotherMachine("n4");
    fleet.scheduler.runFor(3_000);
    Stream.of("n4", "n3").forEach(fleet::kill);
    fleet.start("n3");
    awaitTheSplit();
    Stream.of("n4", "n5").forEach(fleet::start);
    fleet.awaitRest();
    if (withAnOldCopyOfTheSecondDisk) {
      copyDisk(fleet.machines.get("n4"), first);
    }
    Stream.of("n3", "n5").forEach(fleet::kill);
    putAllKeys();

    Stream.of("n1", "n2", "n4").forEach(fleet::kill);
    fleet.machines.put("n4", first);
    Stream.of("n3", "n4", "n5").forEach(fleet::start);
    fleet.scheduler.runFor(15_000);
    Stream.of("n1", "n2").forEach(fleet::start);

    assertAllKeysAreThere();
  }

  /** Starts a node on another machine, with a copy of its disk. Returns the earlier machine. */
  private Fleet.Machine moveToAnotherMachine(String node) {
    fleet.kill(node);
    var earlier = fleet.machines.get(node);
    var later = new Fleet.Machine(earlier.info, earlier.seeds, new MemoryDisk(fleet.random));
    copyDisk(earlier, later);
    fleet.machines.put(node, later);
    fleet.start(node);
    return earlier;
  }

  private static void copyDisk(Fleet.Machine from, Fleet.Machine to) {
    to.disk.restore(from.disk.image());
    to.records = from.records.copy();
  }

  private String whyN4Waits() {
    fleet.scheduler.runFor(10_000);
    return fleet.overview().shards().get(1).waiting().get("n4");
  }

  private void splitWithoutTwo() {
    putAllKeys();
    fleet.cutOff.addAll(List.of("n4", "n5"));
    reshard();
    Stream.of("n4", "n5").forEach(fleet::kill);
    fleet.cutOff.clear();
    awaitTheSplit();
  }

  private void reshard() {
    Outcome<Integer> outcome = fleet.await(then -> fleet.admin("n1").reshard(2, then));
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
  }

  private void awaitTheSplit() {
    fleet.awaitThat("both shards serve", () -> Groups.shardCount(fleet.view()) == 2);
    fleet.scheduler.runFor(2_000);
  }

  private void putAllKeys() {
    IntStream.range(0, KEYS).forEach(key -> commit("put", "tuple", key));
  }

  private void assertAllKeysAreThere() {
    fleet.scheduler.runFor(10_000);
    IntStream.range(0, KEYS).forEach(key -> commit("take", "match", key));
  }

  private void commit(String verb, String field, int key) {
    var json = "{'%s':[{'channel':'c','key':'k%d','%s':{}}]}".formatted(verb, key, field);
    var body = ByteString.copyFromUtf8(json.replace('\'', '"'));
    var service = fleet.node("n1").lane(0).clientService();
    Outcome<Status> outcome = fleet.await(then -> service.transact(verb + key, body, then));
    assertThat(outcome instanceof Outcome.Done<Status>(var it) && it.getEnding().getCommitted())
        .as("%s of key %d: %s", verb, key, outcome)
        .isTrue();
  }
}
