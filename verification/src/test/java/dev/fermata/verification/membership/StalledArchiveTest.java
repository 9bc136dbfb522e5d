package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.cluster.ArchiveAdmin;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Status;
import dev.fermata.core.view.ControlRequests;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that cannot add to its archive. */
class StalledArchiveTest {
  private final Region.Outside outside = new Region.Outside();
  private final Region old = Region.archived(1, outside, _ -> {});

  /** As when a folder's volume is not mounted for a while. */
  @Test
  void deedsWaitWhileThePlaceIsEmptyAndTheArchiveGoesOnWhenItIsBack() {
    var volume = new TreeMap<>(outside.objects);
    outside.objects.clear();
    old.start("deed", 0);
    old.fleet.scheduler.runFor(10_000);

    assertThat(outside.posts).isEmpty();
    assertThat(problem()).contains("is not at that URL");

    outside.objects.clear();
    outside.objects.putAll(volume);
    old.finish("deed");
    old.awaitCuts();
    old.verify();
    assertThat(Region.standby(2, outside).promoted().rows("done")).containsOnlyKeys("deed");
  }

  @Test
  void oneThatWasStoppedByForceIsEndedOnceItsStoreIsBack() {
    old.store.setConditions(20, 1);
    old.abandonArchive();
    old.finish("unseen");
    old.fleet.machines.keySet().forEach(old.fleet::kill);
    old.fleet.machines.keySet().forEach(old.fleet::start);

    old.store.setConditions(20, 0);
    old.fleet.scheduler.runFor(10_000);

    assertThat(old.archive.fenceFor("standby", 0).getEnd()).isEqualTo(ArchiveCut.End.STOPPED);
    assertThat(old.fleet.view().getArchive().getAbandonedList()).isEmpty();
  }

  @Test
  void aPromotionIsRefusedIfTheArchiveNeverHeardOfAForcedStop() {
    old.start("parked", 20);
    old.fleet.scheduler.runFor(5_000);
    old.store.setConditions(20, 1);
    old.abandonArchive();
    old.fleet.awaitThat("it commits", () -> old.rows("done").containsKey("parked"));

    var heir = Region.standby(2, outside);
    assertThatThrownBy(heir::promoted).hasMessageContaining("stopped by force");
    heir.restored().fleet.scheduler.runFor(30_000);

    assertThat(outside.keysOf("parked", "keyed")).hasSize(1);
    assertThat(heir.status("parked").getPaused().getReason()).isEqualTo("restored");
  }

  @Test
  void forceIsRefusedWhileAPromotionWouldBeAllowed() {
    old.store.setConditions(20, 1);
    assertThat(old.stopArchive(true)).asString().contains("Stop it without force");
    assertThat(old.stopArchive(false)).isInstanceOf(Outcome.Done.class);
    assertThat(old.stopArchive(true)).asString().contains("can be stopped by force from");

    old.start("deed", 0);
    old.fleet.scheduler.runFor(10_000);
    assertThat(outside.posts).isEmpty();
  }

  @Test
  void aStopThatIsResentOnceItIsCompleteIsNotRefused() {
    var stop = old.fleet.view().getArchive().toBuilder().setState(ArchiveSettings.State.STOPPING);
    var router = old.fleet.node("n1").lane(0).router();
    Consumer<Consumer<ControlResponse>> send =
        then -> ControlRequests.control(router, ControlRequest.newBuilder().setArchive(stop), then);
    old.fleet.await(send);
    old.fleet.awaitThat(
        "it is off", () -> old.fleet.view().getArchive().getState() == ArchiveSettings.State.OFF);

    assertThat(old.fleet.await(send).getRefusal()).isEmpty();
    assertThat(old.fleet.view().getArchive().getState()).isEqualTo(ArchiveSettings.State.OFF);
  }

  @Test
  void aSilentStoreIsNamed() {
    old.store.setConditions(3_600_000, 0);

    assertThat(problem()).contains("store");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aShardWithNoLeaderIsNamedAndHidesNoFence(int shard) {
    old.fleet.dropped =
        (_, packet) -> packet.hasReplication() && packet.getGroup() == Groups.ofShard(shard);
    old.fleet.scheduler.runFor(15_000);
    var problem = problem();

    old.archive.fenceFor("standby", 0);
    old.fleet.scheduler.runFor(5_000);

    assertThat(old.fleet.view().getWriteMode().getReadOnly()).isTrue();
    assertThat(problem).contains("shard " + shard);
  }

  @Test
  void aLongOutageOfTheStoreCostsNoShardItsLeader() {
    old.store.setConditions(60_000, 1);
    for (int i = 0; i < 60; i++) {
      old.submit("e" + i, "errand", 0, _ -> {});
      log("t" + i, 20_000, _ -> {});
      old.fleet.scheduler.runFor(i < 40 ? 500 : 10_000);

      // Only the leader of an id's home can say that it is unknown.
      var unknown = "u" + i;
      assertThat(old.fleet.<Outcome<Status>>await(then -> old.clients().status(unknown, 0, then)))
          .asString()
          .contains("NOT_FOUND");
    }
    old.store.setConditions(20, 0);
    old.fleet.scheduler.runFor(65_000);

    old.finish("e0", "later");
    old.verify();
  }

  @Test
  void theLogThatAnOpenCutHoldsIsChargedToItsNode() {
    old.fleet.dropped =
        (_, packet) -> packet.hasReplication() && packet.getGroup() == Groups.ofShard(1);
    old.fleet.scheduler.runFor(1_000);
    var router = old.fleet.node("n1").lane(0).router();
    var ids = IntStream.range(0, 100).mapToObj(i -> "t" + i).filter(id -> router.homeOf(id) == 0);
    ids.limit(10).forEach(id -> old.<Status>done(then -> log(id, 20_000, then)));

    long charged = 0;
    for (var node : old.fleet.machines.keySet()) {
      var memory = old.fleet.node(node).lane(0).scheduler().memory();
      charged += Stream.of(MemoryBudget.Use.values()).mapToLong(memory::used).sum();
    }
    assertThat(charged).as("the bytes that the nodes have charged").isGreaterThan(10 * 20_000);

    old.fleet.dropped = (_, _) -> false;
    old.stopArchive(false);
    old.fleet.scheduler.runFor(20_000);
    assertThat(old.fleet.machines.keySet())
        .map(
            node ->
                old.fleet.node(node).lane(0).scheduler().memory().used(MemoryBudget.Use.OPEN_CUTS))
        .containsOnly(0L);
  }

  /** Puts about so many bytes into the log of this id's home, and leaves no tuple. */
  private void log(String id, int bytes, Consumer<Outcome<Status>> then) {
    var take = "{'take':[{'channel':'none','key':'%s','match':{'text':'%s'}}]}";
    var body = take.replace('\'', '"').formatted(id, "x".repeat(bytes));
    old.clients().transact(id, ByteString.copyFromUtf8(body), then);
  }

  private String problem() {
    return old.<ArchiveAdmin.Status>done(old.admin().archive()::status).problem();
  }
}
