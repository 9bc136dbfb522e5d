package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.control.AutoSplitter;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Status;
import dev.fermata.core.view.Stamps;
import java.util.ArrayList;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster adds shards by itself when that helps, and at no other time. */
class AutoSplitTest {
  private static final int SHARD_BYTES = 400_000;
  private static final long AFTER_MILLIS = 30_000;
  private static final long LONG_ENOUGH_MILLIS = 4 * AFTER_MILLIS;

  private Fleet fleet = new Fleet(1, 0);
  private int puts;

  @Test
  void shardsDoubleEachTimeTheirDataHasOutgrownThem() {
    found(2);
    put(10, i -> "k" + i);
    expectToStayAt(2);

    fillUntilShardsHave(SHARD_BYTES * 5 / 4);
    expectToReach(4);
    expectToStayAt(4);

    fillUntilShardsHave(SHARD_BYTES * 3 / 2);
    expectToReach(8);
    expectToStayAt(8);
  }

  @Test
  void aKeyThatIsTooLargeForAnyShardSplitsNone() {
    found(2);
    put(1_000, _ -> "only");
    choose(2 * bytesOnANode() / 5);

    expectToStayAt(2);
  }

  @Test
  void noShardSplitsWhileAReplicaIsDown() {
    found(1);
    fleet.kill("n3");
    fillUntilShardsHave(SHARD_BYTES * 5 / 4);
    expectToStayAt(1);

    fleet.start("n3");
    expectToReach(2);
  }

  @Test
  void norWhileADiskLacksRoom() {
    found(1);
    fillUntilShardsHave(SHARD_BYTES * 5 / 4);
    var disk = fleet.machines.get("n2").disk;
    disk.setCapacityBytes(disk.usedBytes() + SHARD_BYTES);
    expectToStayAt(1);

    disk.setCapacityBytes(Long.MAX_VALUE);
    expectToReach(2);
  }

  @Test
  void anOperatorsNumberCallsOffTheRest() {
    found(4);
    fillUntilShardsHave(SHARD_BYTES * 3 / 2);
    expectToReach(5);

    fleet.<Outcome<Integer>>await(then -> fleet.admin("n1").reshard(5, then));
    expectToStayAt(5);
  }

  @Test
  void aClusterFoundedWithNoNumberGrowsWithTheLanesOfAddedNodes() {
    fleet = new Fleet(1, 8);
    var founders = Fleet.peers(fleet.machines.keySet().toArray(String[]::new));
    fleet.<Outcome<String>>await(
        then -> fleet.admin("n1").bootstrap(founders, null, 3, null, then));
    fleet.scheduler.runFor(AutoSplitter.DEFAULT.getAfterMillis());
    expectToStayAt(8);

    fleet.add("n9");
    expectToStayAt(8);
    fleet.scheduler.runFor(AutoSplitter.DEFAULT.getAfterMillis());
    expectToReach(16);
    expectToStayAt(16);
  }

  @Test
  void cutsGoOnWhileASlowArchiveGetsTheImagesOfNewShards() {
    var outside = new Region.Outside();
    var old = Region.archived(1, outside, _ -> {});
    fleet = old.fleet;
    old.start("parked", 3_600);
    put(600, i -> "k" + i, 50_000);
    old.awaitCuts();
    old.store.setConditions(1_000, 0);
    choose(bytesOnANode() / 3);

    long longestMillis = 0;
    for (long cutsAfter = 0; cutsAfter < 3; ) {
      long beganAt = fleet.scheduler.millis();
      long last = old.archive.latest().getNumber();
      old.start("errand " + last, 0);
      fleet.awaitThat("the next cut", () -> old.archive.latest().getNumber() > last);
      longestMillis = Math.max(longestMillis, fleet.scheduler.millis() - beganAt);
      cutsAfter += old.archive.latest().getShardsCount() == 4 ? 1 : 0;
      assertThat(last).as("cuts before the splits are done").isLessThan(2_000);
    }
    assertThat(longestMillis).as("the longest virtual time without a cut").isLessThan(5_000);

    old.verify();
    var notes = old.rows("done");
    old.awaitCuts();
    var heir = Region.standby(2, outside).promoted();
    assertThat(heir.rows("done")).containsAllEntriesOf(notes);
    assertThat(heir.status("parked").hasEnding()).isFalse();
    for (int i = 0; i < puts; i += 7) {
      assertThat(heir.status("t" + i).getEnding().getCommitted()).isTrue();
    }
    assertThat(heir.fleet.view().hasAutoSplit()).isTrue();
  }

  private void found(int shards) {
    fleet = Fleet.founded(1, 3, shards, 3);
    choose(SHARD_BYTES);
  }

  private void choose(long shardBytes) {
    var policy = AutoSplitter.DEFAULT.toBuilder().setShardBytes(shardBytes).setFoundingNodes(3);
    var request = ControlRequest.newBuilder().setAutoSplit(policy.setAfterMillis(AFTER_MILLIS));
    fleet.<Outcome<Integer>>await(then -> fleet.admin("n1").reshard(request, Stamps.NONE, then));
  }

  private void fillUntilShardsHave(long bytes) {
    while (bytesOnANode() < bytes * Groups.shardCount(fleet.view())) {
      put(20, i -> "k" + i);
    }
  }

  private long bytesOnANode() {
    var disk = fleet.machines.get("n1").disk.mount(fleet.scheduler.newLoop());
    return IntStream.range(0, Groups.shardCount(fleet.view()))
        .mapToLong(shard -> disk.stateBytes(Groups.ofShard(shard)))
        .sum();
  }

  private void put(int count, IntFunction<String> key) {
    put(count, key, 1_000);
  }

  private void put(int count, IntFunction<String> key, int bytes) {
    var outcomes = new ArrayList<Outcome<Status>>();
    var client = fleet.node("n1").lane(0).clientService();
    for (int i = 0; i < count; i++, puts++) {
      var body =
          "{'put':[{'channel':'notes','key':'%s','tuple':{'n':%d,'text':'%s'}}]}"
              .formatted(key.apply(puts), puts, "x".repeat(bytes));
      client.transact("t" + puts, ByteString.copyFromUtf8(body.replace('\'', '"')), outcomes::add);
      fleet.scheduler.runFor(20);
    }
    fleet.awaitThat("the puts have ended", () -> outcomes.size() == count);
    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Done.class);
  }

  private void expectToReach(int shards) {
    fleet.awaitThat(shards + " shards serve", () -> Groups.shardCount(fleet.view()) == shards);
  }

  private void expectToStayAt(int shards) {
    fleet.scheduler.runFor(LONG_ENOUGH_MILLIS);
    assertThat(Groups.shardGroupCount(fleet.view())).isEqualTo(shards);
  }
}
