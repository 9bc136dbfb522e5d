package dev.fermata.verification.membership;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.ClusterOverview;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.Status;
import dev.fermata.replication.host.Settings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the leads go when nodes stop and start, and when the cluster says that it has settled. */
class SettlingTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3");
  private static final int SHARDS = 12;

  private Fleet fleet;

  private void found(long seed) {
    fleet = Fleet.founded(seed, NODES.size(), SHARDS, 3);
    fleet.awaitThat("it has settled", () -> whyUnsettled("n1").isEmpty());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theSurvivorsShareTheShardsOfASilentNode(long seed) {
    found(seed);
    fleet.cutOff.add("n3");
    fleet.scheduler.runFor(500);
    assertThat(leads("n1")).isEqualTo(Map.of("n1", 6L, "n2", 6L));
  }

  @Test
  void andThoseOfANodeThatIsKilled() {
    found(1);
    fleet.kill("n1");
    fleet.scheduler.runFor(500);
    assertThat(leads("n2")).isEqualTo(Map.of("n2", 6L, "n3", 6L));
  }

  @Test
  void andOfOneThatStops() {
    found(1);
    fleet.<Boolean>await(then -> fleet.admin("n2").handOverLeads(() -> then.accept(true)));
    assertThat(leads("n1")).isEqualTo(Map.of("n1", 6L, "n3", 6L));
  }

  @Test
  void afterAFullStartTheLeadsAreSpreadAtOnce() {
    found(1);
    NODES.forEach(fleet::kill);
    NODES.forEach(fleet::start);
    fleet.scheduler.runFor(3_000);
    assertThat(leads("n1")).isEqualTo(Map.of("n1", 4L, "n2", 4L, "n3", 4L));
  }

  @Test
  void noNodeSaysSettledUntilTheOneThatReturnedHasLedItsShardsForAWhile() {
    found(1);
    fleet.stopCleanly("n2");
    assertThat(whyUnsettled("n1")).isNotEmpty();
    fleet.scheduler.runFor(4_000);
    assertThat(whyUnsettled("n1")).contains("n2 is down");

    fleet.start("n2");
    fleet.scheduler.runFor(3_000);
    assertThat(fleet.<List<String>>await(fleet.admin("n2")::whyNotReady)).isEmpty();
    assertThat(whyUnsettled("n2"))
        .singleElement()
        .asString()
        .contains("n2 has yet to get the lead");

    fleet.awaitThat("its leads are back", () -> leads("n1").getOrDefault("n2", 0L) == 4);
    fleet.scheduler.runFor(5_000);
    NODES.forEach(node -> assertThat(whyUnsettled(node)).isNotEmpty());
    fleet.scheduler.runFor(7_000);
    NODES.forEach(node -> assertThat(whyUnsettled(node)).isEmpty());
  }

  /** Only the shard with data finds no room, and the blank node is not its preferred leader. */
  @Test
  void noNodeSaysSettledWhileAVoterIsEmpty() {
    fleet = new Fleet(1, 0);
    fleet.replication = Settings.TINY;
    NODES.forEach(fleet::add);
    Region.valueOf(fleet.found("n1", 1, 3));
    fleet.awaitRest();
    var put = "{'put':[{'channel':'c','key':'k%d','tuple':{'text':'%s'}}]}".replace('\'', '"');
    for (int i = 0; i < 30; i++) {
      var id = "t" + i;
      var body = ByteString.copyFromUtf8(put.formatted(i, "x".repeat(10_000)));
      fleet.<Outcome<Status>>await(
          then -> fleet.node("n1").lane(0).clientService().transact(id, body, then));
    }
    var leaders = fleet.view().getGroupsList().stream().map(GroupInfo::getPreferredLeader).toList();
    var blank = NODES.stream().filter(it -> !leaders.contains(it)).findFirst().orElseThrow();
    fleet.scheduler.runFor(10_000);
    fleet.wipe(blank);
    fleet.machines.get(blank).disk.setCapacityBytes(100_000);
    fleet.start(blank);
    fleet.scheduler.runFor(60_000);
    assertThat(whyUnsettled(leaders.getFirst()))
        .singleElement()
        .asString()
        .startsWith(blank + " has a replica");

    fleet.machines.get(blank).disk.setCapacityBytes(Long.MAX_VALUE);
    fleet.scheduler.runFor(60_000);
    fleet.awaitThat("it has settled", () -> whyUnsettled(leaders.getFirst()).isEmpty());
  }

  private List<String> whyUnsettled(String node) {
    return fleet.await(fleet.admin(node)::whyNotSettled);
  }

  private Map<String, Long> leads(String asked) {
    ClusterOverview overview = fleet.await(fleet.admin(asked)::cluster);
    return overview.shards().stream()
        .collect(groupingBy(shard -> String.valueOf(shard.leader()), counting()));
  }
}
