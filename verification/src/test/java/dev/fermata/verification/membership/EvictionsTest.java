package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.view.Views;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole clusters under load, with the default times. */
class EvictionsTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 5_000, 40_000})
  void theFirstOfTwoReturns(long gapMillis) {
    var fleet = withTokenStore(3);
    var load = new Load(fleet);
    fleet.evict("n3");
    fleet.scheduler.runFor(gapMillis);
    fleet.evict("n2");

    expectServiceWith(fleet, load, "n3");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 40_000})
  void withATokenStoreAnyTwoOfThreeReturn(long gapMillis) {
    var fleet = withTokenStore(3);
    var load = new Load(fleet);
    fleet.evict("n3");
    fleet.scheduler.runFor(gapMillis);
    fleet.evict("n1", "n2");

    expectServiceWith(fleet, load, "n2", "n3");
  }

  @Test
  void andOneOfFiveCrashesAfterAZoneOfTwoIsLost() {
    var fleet = withTokenStore(5);
    var load = new Load(fleet);
    Stream.of("n4", "n5").forEach(fleet::kill);
    fleet.scheduler.runFor(30_000);
    fleet.kill("n2");
    fleet.machines.get("n2").disk.cutPower();

    expectServiceWith(fleet, load, "n2");
  }

  @Test
  void withATokenStoreOneLosesPowerAndReturnsAfterAnotherIsEvicted() {
    var fleet = withTokenStore(3);
    var load = new Load(fleet);
    fleet.kill("n3");
    fleet.machines.get("n3").disk.cutPower();
    fleet.evict("n2");

    expectServiceWith(fleet, load, "n3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"n2", "n3"})
  void withATokenStoreEitherOfTwoThatFailedLongApartMayReturn(String returning) {
    var fleet = withTokenStore(3);
    var load = new Load(fleet);
    fleet.kill("n3");
    fleet.scheduler.runFor(35_000);
    fleet.kill("n2");
    fleet.machines.get("n2").disk.cutPower();

    expectServiceWith(fleet, load, returning);
  }

  @Test
  void oneLosesPowerLongAfterAnothersLogBeganToHangInAQuietCluster() {
    var fleet = Fleet.withTokenStore(3, 3);
    var followers = new ArrayList<>(fleet.machines.keySet());
    var leader = fleet.overview().sequencer().leader();
    followers.remove(leader);
    fleet.scheduler.runFor(60_000);
    fleet.machines.get(followers.getFirst()).disk.setHangs(true);
    var put = ByteString.copyFromUtf8("{\"put\":[{\"channel\":\"c\",\"key\":\"k\",\"tuple\":{}}]}");
    fleet.node(leader).lane(0).clientService().transact("one", put, _ -> {});
    fleet.scheduler.runFor(45_000);
    assertThat(Views.isUp(fleet.view(), followers.getFirst())).isFalse();
    fleet.kill(followers.getLast());
    fleet.machines.get(followers.getLast()).disk.cutPower();

    fleet.start(followers.getLast());
    fleet.scheduler.runFor(5_000);
    assertThat(fleet.overview().shards()).allMatch(shard -> shard.leader() != null);
  }

  /** Without a token store, a clean stop keeps the mark. */
  @Test
  void withTwoOfFiveDownACleanStopSurvivesThePowerCutOfAnother() {
    for (var other : List.of("n4", "n5")) {
      var fleet = Fleet.founded(1, 5, 4, 5);
      var load = new Load(fleet);
      Stream.of("n1", "n2").forEach(fleet::kill);
      fleet.stopCleanly("n3");
      fleet.kill(other);
      fleet.machines.get(other).disk.cutPower();

      expectServiceWith(fleet, load, "n2", "n3", other);
    }
  }

  @Test
  void andTheLossOfAllWhoWereUpAtThatStop() {
    loseAllWhoSawAStop(Fleet.founded(1, 3, 4, 3));
  }

  @Test
  void withATokenStoreItSurvivesThatToo() {
    loseAllWhoSawAStop(withTokenStore(3));
  }

  @Test
  void allShardsAreRebuiltWhileTheTokenStoreIsAway() {
    var fleet = Fleet.withTokenStore(3, 12);
    fleet.tokenStore.setConditions(1, 1);
    fleet.kill("n3");
    fleet.add("n4");
    fleet.scheduler.runFor(60_000);

    var voters = new ArrayList<List<String>>();
    for (int group = 0; group < fleet.view().getGroupsCount(); group++) {
      for (int lane = 0; lane < 2; lane++) {
        var log = fleet.node("n1").lane(lane).router().replicaHere(group);
        Stream.ofNullable(log).forEach(it -> voters.add(it.report().voters()));
      }
    }
    assertThat(voters).hasSize(13).allMatch(it -> it.contains("n4"));

    fleet.tokenStore.setConditions(1, 0);
    fleet.awaitThat("n3 has left", () -> Views.groupsOn(fleet.view(), "n3").isEmpty());
  }

  private static void loseAllWhoSawAStop(Fleet fleet) {
    var load = new Load(fleet);
    fleet.kill("n3");
    fleet.stopCleanly("n2");
    fleet.kill("n1");

    expectServiceWith(fleet, load, "n2", "n3");
  }

  private static Fleet withTokenStore(int nodes) {
    return Fleet.withTokenStore(nodes, 4);
  }

  private static void expectServiceWith(Fleet fleet, Load load, String... returning) {
    Stream.of(returning).forEach(fleet::start);
    fleet.scheduler.runFor(5_000);
    var overview = fleet.overview();
    assertThat(overview.sequencer().leader()).as("%s", overview.sequencer()).isNotNull();
    assertThat(overview.shards()).allMatch(shard -> shard.leader() != null);
    load.verify();
  }
}
