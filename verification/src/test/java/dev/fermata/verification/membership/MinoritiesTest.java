package dev.fermata.verification.membership;

import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.view.Views;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A minority of a shard's replicas is lost. The cluster goes on by itself wherever that is safe,
 * and elsewhere the documented cure brings back every acknowledged put. See journal/limits.
 */
class MinoritiesTest {
  private static final List<Query> NOTES =
      List.of(Query.newBuilder().setPattern(Patterns.any(Limits.channel("notes", "k"))).build());

  private Fleet fleet;
  private int puts;

  @Test
  void fourOfFiveReplicasServeAfterOnePowerCutAtATime() {
    found(5, 5);
    fleet.kill("n5");
    fleet.scheduler.runFor(40_000);
    cutPower("n4");
    fleet.scheduler.runFor(30_000);
    put();

    cutPower("n3");
    assertServes();
  }

  @Test
  void threeOfFiveServeIfOneOfThemRebootedJustAfterTheFirstDeath() {
    found(5, 5);
    fleet.kill("n5");
    cutPower("n4");
    assertServes();

    fleet.kill("n3");
    assertServes();
  }

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2"})
  void aNodeThatWasAwayForLongStandsInForAnotherAMomentAfterItsReturn(String lost) {
    found(3, 3);
    fleet.kill("n3");
    fleet.scheduler.runFor(35_000);
    put();

    fleet.start("n3");
    fleet.scheduler.runFor(300);
    fleet.kill(lost);
    assertServes();
  }

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2"})
  void itAlsoDoesIfItReturnsOnlyAfterTheOtherIsLost(String lost) {
    found(3, 3);
    fleet.kill("n3");
    fleet.scheduler.runFor(35_000);
    put();
    fleet.wipe(lost);
    fleet.start("n3");
    assertServes();
  }

  @Test
  void trustingTheDiskCuresAPowerCutJustAfterADeath() {
    found(3, 3);
    fleet.kill("n3");
    put();
    cutPower("n2");
    assertWaits();

    trust("n2");
    assertServes();
  }

  @Test
  void trustingTheDisksCuresAPowerCutThatOneNodeDoesNotSurvive() {
    found(3, 3);
    fleet.wipe("n3");
    cutPower("n1");
    cutPower("n2");
    assertWaits();

    trust("n1");
    trust("n2");
    assertServes();
  }

  /** The lost node is counted as one lost disk, so this cure trusts nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withATokenStoreSoDoesABlankNodeUnderTheLostId(boolean allLostPower) {
    fleet = Fleet.withTokenStore(3, 1);
    put();
    fleet.wipe("n3");
    cutPower("n2");
    if (allLostPower) {
      cutPower("n1");
    }
    assertWaits();

    fleet.start("n3");
    assertServes();
  }

  /** As many of the control group's voters are lost as leaves every shard its majority. */
  @ParameterizedTest
  @CsvSource({"7, 1, 3", "7, 2, 3", "4, 1, 3", "12, 4, 3", "9, 1, 5"})
  void theControlGroupSurvivesTheLossOfAMinorityOfEachShard(int nodes, int shards, int replicas) {
    fleet = Fleet.founded(1, nodes, shards, replicas);
    put();
    var groups = fleet.view().getGroupsList().stream().map(GroupInfo::getReplicasList).toList();
    var control = groups.getFirst();
    var lost =
        IntStream.range(0, 1 << control.size())
            .mapToObj(
                bits ->
                    control.stream().filter(it -> (bits >> control.indexOf(it) & 1) == 1).toList())
            .filter(some -> groups.stream().skip(1).allMatch(shard -> isMinority(some, shard)))
            .max(comparingInt(List::size))
            .orElseThrow();

    lost.forEach(fleet::wipe);
    assertServes();
  }

  @Test
  void soItDoesWhileAShardIsCopiedToANewNode() {
    found(3, 3);
    fleet.dropped =
        (to, packet) ->
            to.equals("n4") && packet.hasReplication() && packet.getGroup() == Groups.ofShard(0);
    fleet.add("n4");
    fleet.awaitThat("n4 has joined", () -> Views.node(fleet.view(), "n4").isPresent());
    fleet.drain("n3");
    fleet.scheduler.runFor(30_000);

    fleet.kill("n2");
    fleet.kill("n4");
    assertServes();
  }

  private static boolean isMinority(List<String> lost, List<String> replicas) {
    return 2 * replicas.stream().filter(lost::contains).count() < replicas.size();
  }

  private void found(int nodes, int replicas) {
    fleet = Fleet.founded(1, nodes, 1, replicas);
    put();
  }

  private void cutPower(String node) {
    fleet.kill(node);
    fleet.machines.get(node).disk.cutPower();
    fleet.start(node);
  }

  private void trust(String node) {
    fleet.await(fleet.admin(node)::trustDisk);
  }

  private void put() {
    var id = "t" + ++puts;
    var body =
        ByteString.copyFromUtf8(
            "{\"put\":[{\"channel\":\"notes\",\"key\":\"k\",\"tuple\":{\"id\":\"%s\"}}]}"
                .formatted(id));
    var client = fleet.node(fleet.witness()).lane(1).clientService();
    Outcome<Status> outcome = fleet.await(then -> client.transact(id, body, then));
    assertThat(outcome.toString()).contains("committed: true");
  }

  private Outcome<Snapshots.Reading> readAfterAMinute() {
    fleet.scheduler.runFor(60_000);
    var client = fleet.node(fleet.witness()).lane(1).clientService();
    return fleet.await(then -> client.read(NOTES, 100, null, then));
  }

  private void assertWaits() {
    assertThat(readAfterAMinute()).isInstanceOf(Outcome.Unknown.class);
  }

  private void assertServes() {
    var read = readAfterAMinute();
    assertThat(read).isInstanceOf(Outcome.Done.class);
    assertThat(((Outcome.Done<Snapshots.Reading>) read).value().results().getFirst()).hasSize(puts);
    put();
  }
}
