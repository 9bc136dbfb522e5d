package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Status;
import dev.fermata.core.view.Views;
import dev.fermata.replication.schema.Envelope;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Readiness probes share their survey of the replicas, but only while all is well. */
class ReadinessTest {
  private static final ByteString PUT =
      ByteString.copyFromUtf8("{\"put\":[{\"channel\":\"notes\",\"key\":\"k\",\"tuple\":{}}]}");

  private final Fleet fleet = Fleet.founded(1, 3, 4, 3);

  @Test
  void aProbeSoonAfterAnotherNeedsNoOtherLane() {
    assertThat(whyNotReady()).isEmpty();

    var answers = new ArrayList<List<String>>();
    fleet.admin("n1").whyNotReady(answers::add);
    assertThat(answers).containsExactly(List.of());
  }

  @Test
  void aNodeThatIsCutOffSaysSoOnceItSuspectsItsPeers() {
    fleet.scheduler.runFor(30_000); // The detector is patient with new processes.
    assertThat(whyNotReady()).isEmpty();

    fleet.cutOff.add("n1");
    fleet.scheduler.runFor(300);
    assertThat(whyNotReady()).isNotEmpty();
  }

  @Test
  void aNodeThatReturnsIsNotReadyBeforeItHasTheEntriesThatItMissed() {
    fleet.kill("n1");
    fleet.scheduler.runFor(5_000);
    var clients = fleet.node("n2").lane(1).clientService();
    Outcome<Status> put = fleet.await(then -> clients.transact("put", PUT, then));
    assertThat(put.toString()).contains("committed: true");

    fleet.dropped = (to, packet) -> to.equals("n1") && isAppendOfAShard(packet);
    fleet.start("n1");
    for (int probe = 0; probe < 500; probe++) {
      assertThat(whyNotReady()).as("why it is not ready").isNotEmpty();
      fleet.scheduler.runFor(10);
    }
  }

  @Test
  void andUntilThenTheOthersGiveItNoWork() {
    fleet.kill("n1");
    fleet.scheduler.runFor(5_000);
    fleet.dropped = (to, packet) -> to.equals("n1") && isAppendOfAShard(packet);
    fleet.start("n1");
    fleet.scheduler.runFor(3_000);
    assertThat(Views.node(fleet.view(), "n1").orElseThrow().getWarming()).isTrue();

    fleet.dropped = (_, _) -> false;
    fleet.scheduler.runFor(3_000);
    assertThat(Views.node(fleet.view(), "n1").orElseThrow().getWarming()).isFalse();
  }

  @Test
  void duringAMoveOnlyAVoterThatDoesNotCountMakesItsNodeUnready() {
    fleet.dropped = (to, packet) -> to.equals("n4") && isAppendOfAShard(packet);
    fleet.add("n4");
    fleet.scheduler.runFor(5_000);
    fleet.drain("n3");
    fleet.awaitThat(
        "every shard moves",
        () -> fleet.view().getGroupsList().stream().skip(1).allMatch(GroupInfo::getMoving));
    fleet.scheduler.runFor(5_000);
    assertThat(fleet.<List<String>>await(fleet.admin("n4")::whyNotReady)).isEmpty();

    fleet.kill("n1");
    fleet.machines.get("n1").disk.cutPower();
    fleet.dropped = (to, packet) -> List.of("n1", "n4").contains(to) && isAppendOfAShard(packet);
    fleet.start("n1");
    fleet.scheduler.runFor(10_000);
    assertThat(whyNotReady()).isNotEmpty().allMatch(why -> why.contains("may be an old copy"));
  }

  @Test
  void oneThatHasMissedNothingIsReadySoon() {
    fleet.kill("n1");
    fleet.scheduler.runFor(5_000);
    fleet.start("n1");
    fleet.scheduler.runFor(3_000);
    assertThat(whyNotReady()).isEmpty();
  }

  private static boolean isAppendOfAShard(Packet packet) {
    try {
      return packet.getGroup() != Groups.CONTROL
          && Envelope.parseFrom(packet.getReplication()).hasAppend();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  private List<String> whyNotReady() {
    return fleet.await(fleet.admin("n1")::whyNotReady);
  }
}
