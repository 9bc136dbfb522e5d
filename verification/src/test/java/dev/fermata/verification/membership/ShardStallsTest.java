package dev.fermata.verification.membership;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.port.Stored;
import dev.fermata.core.port.Timings;
import dev.fermata.core.port.timing.RpcTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.AwaitChange;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.view.Views;
import dev.fermata.memory.MemoryNode;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.verification.known.KnownBug;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Rare combinations of faults that stall a shard or a reader, in virtual time. */
class ShardStallsTest {
  private static final int SHARDS = 6;

  private static final String UNREADABLE = "an acknowledged put can be read within a minute";
  private static final List<Query> NOTES =
      List.of(Query.newBuilder().setPattern(Patterns.any(Limits.channel("notes", "k"))).build());

  @Test
  @KnownBug(number = 62, failsWith = UNREADABLE)
  void aShardThatHasMovedCanBeReadBeforeTheControlGroupHasFollowed() {
    var fleet = Fleet.founded(1, 3, 1, 3);
    put(fleet, "saved");
    fleet.dropped =
        (to, packet) ->
            to.equals("n4") && packet.hasReplication() && packet.getGroup() == Groups.CONTROL;
    fleet.add("n4");
    fleet.awaitThat("n4 has joined", () -> Views.node(fleet.view(), "n4").isPresent());
    fleet.drain("n3");
    fleet.awaitThat(
        "the shard has left n3",
        () -> !fleet.view().getGroups(Groups.ofShard(0)).getReplicasList().contains("n3"));

    fleet.kill("n2");
    fleet.kill("n3");
    fleet.dropped = (_, _) -> false;
    assertReadable(fleet, "n1");
  }

  /** Compactions meet the damage of two replicas before either repair has had an answer. */
  @Test
  void aShardOutlivesDamageOnEachReplicaThoughTwoNoLongerTakeWrites() {
    expectRepairOfAll(Set.of("n1", "n2"));
  }

  @Test
  void aShardOutlivesDamageOnEachReplicaThoughOneNoLongerTakesWrites() {
    expectRepairOfAll(Set.of("n1"));
  }

  @Test
  void aShardOutlivesDamageOnEachReplicaThoughTwoMissTheirDiffs() {
    expectRepair(damagedAndOutOfStep(false));
  }

  @Test
  @KnownBug(number = 66, failsWith = "all damage is repaired")
  void andThoughTheLeaderThatKeptThoseDiffsRestarts() {
    expectRepair(damagedAndOutOfStep(true));
  }

  @Test
  void replicasThatCannotRepairEachOtherSayToRestoreABackup() {
    var fleet = damagedAndOutOfStep(true);
    fleet.scheduler.runFor(120_000);

    assertThat(fleet.overview().shards().getFirst().damage().values())
        .hasSize(3)
        .allMatch(it -> it.contains("restore a backup"));
  }

  @Test
  void meanwhileTheyGiveNoWrongAnswer() {
    var fleet = damagedAndOutOfStep(true);
    var notes = Patterns.any(ChannelId.newBuilder().setName("notes").build());
    var all = List.of(Query.newBuilder().setPattern(notes).setEveryKey(true).build());

    for (var node : List.of("n1", "n2", "n3", "n1", "n2", "n3")) {
      var client = fleet.node(node).lane(1).clientService();
      Outcome<Snapshots.Reading> read = fleet.await(then -> client.read(all, 10, null, then));
      assertThat(read).isInstanceOf(Outcome.Unknown.class);
      fleet.scheduler.runFor(20_000);
    }

    assertThat(fleet.overview().shards().getFirst().damage().values())
        .hasSize(3)
        .allMatch(it -> it.contains("restore a backup"));
  }

  /** Each follower stops at the entry that takes the tuple which it cannot read. */
  private static Fleet damagedAndOutOfStep(boolean leaderRestarts) {
    var fleet = damagedOnEachReplica();
    var leader = fleet.overview().shards().getFirst().leader();
    var client = fleet.node(leader).lane(1).clientService();
    fleet.dropped = (_, packet) -> isDiffOrChunk(packet);
    for (var node : fleet.machines.keySet()) {
      if (!node.equals(leader)) {
        var take = "{\"take\":[{\"channel\":\"notes\",\"key\":\"rots on %s\"}]}".formatted(node);
        Outcome<Status> taken =
            fleet.await(
                then -> client.transact("take " + node, ByteString.copyFromUtf8(take), then));
        assertThat(taken.toString()).contains("committed: true");
        fleet.scheduler.runFor(40_000);
      }
    }

    if (leaderRestarts) {
      fleet.kill(leader);
      fleet.start(leader);
    }
    fleet.dropped = (_, _) -> false;
    fleet.machines.values().forEach(machine -> machine.disk.scrub(false));
    fleet.scheduler.runFor(5_000);
    assertThat(fleet.overview().shards().getFirst().damage()).containsOnlyKeys("n1", "n2", "n3");
    return fleet;
  }

  private static boolean isDiffOrChunk(Packet packet) {
    var envelope = Stored.parse(Envelope.parser(), packet.getReplication().toByteArray());
    return envelope.hasDiff() || envelope.hasChunk();
  }

  private static void expectRepairOfAll(Set<String> losingWrites) {
    var fleet = damagedOnEachReplica();
    fleet.machines.forEach((node, machine) -> machine.disk.scrub(losingWrites.contains(node)));
    expectRepair(fleet);
  }

  private static Fleet damagedOnEachReplica() {
    var fleet = Fleet.founded(1, 3, 1, 3);
    var nodes = List.of("n1", "n2", "n3");
    var client = fleet.node("n1").lane(1).clientService();
    for (var node : nodes) {
      fleet.<Outcome<Status>>await(then -> client.transact(node, note("rots on " + node), then));
    }
    fleet.scheduler.runFor(40_000);
    for (var node : nodes) {
      var disk = fleet.machines.get(node).disk;
      disk.rotState((key, _) -> new String(key, ISO_8859_1).contains("rots on " + node));
      assertThat(disk.hasRot()).isTrue();
    }
    return fleet;
  }

  private static void expectRepair(Fleet fleet) {
    fleet.scheduler.runFor(120_000);
    assertThat(fleet.machines.values())
        .as("all damage is repaired")
        .noneMatch(machine -> machine.disk.hasRot());
  }

  /** Routes are forgotten after 4 s here, in place of 20 s, which is less than a poll waits. */
  @Test
  void anIdlePollOfTheFeedReturnsBehindABrokenLink() {
    var fleet = new Fleet(1, 0);
    fleet.scheduler.setTimings(withRpc(new RpcTimings(ticks -> ticks == 400 ? 80 : ticks)));
    List.of("n1", "n2", "n3").forEach(fleet::add);
    assertThat(fleet.found("n1", SHARDS, 3)).isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
    fleet.add(MemoryNode.info("n4").toBuilder().setStorage(false).build(), Fleet.peers("n1"));
    fleet.awaitThat("n4 has joined", () -> Views.node(fleet.view(), "n4").isPresent());
    fleet.awaitRest();
    var overview = fleet.overview();
    var shard =
        overview.shards().stream()
            .filter(it -> !it.leader().equals(overview.sequencer().leader()))
            .findFirst()
            .orElseThrow();
    var page = page(fleet, Position.getDefaultInstance());

    fleet.holes.add(Set.of(shard.leader(), "n4"));
    long wait = Timings.DEFAULT.shard().changePollMillis;
    var poll = AwaitChange.newBuilder().setChannel("notes").setAfter(page.next());
    var request =
        Request.newBuilder()
            .setSpace(SpaceRequest.newBuilder().setAwaitChange(poll.setWaitMillis(wait)))
            .setShards(SHARDS)
            .build();
    var open = new HashSet<Integer>();
    for (var each : overview.shards()) {
      open.add(each.id());
      var router = fleet.node("n4").lane(1).router();
      router.ask(Groups.ofShard(each.id()), request, wait, _ -> open.remove(each.id()));
    }
    fleet.scheduler.runFor(120_000);
    assertThat(open).as("shards whose idle poll has not returned").isEmpty();
  }

  @Test
  void aPageOfTheFeedEndsWithTheCommitThatReachesItsLimit() {
    var fleet = Fleet.founded(1, 3, SHARDS, 3);
    for (int i = 0; i < 1_500; i++) {
      var client = fleet.node("n" + (1 + i % 3)).lane(i % 2).clientService();
      client.transact("t" + i, note("k" + i), _ -> {});
      fleet.scheduler.runFor(i % 6 == 5 ? 20 : 0);
    }
    fleet.scheduler.runFor(5_000);

    int tooLong = 0;
    var page = page(fleet, Position.getDefaultInstance());
    for (; !page.commits().isEmpty(); page = page(fleet, page.next())) {
      tooLong += page.commits().size() > 1 ? 1 : 0;
    }
    assertThat(tooLong).as("pages with more than one commit, at a limit of 1").isZero();
  }

  /** The page after a position, with a limit of 1. */
  private static ChangeFeed.Page page(Fleet fleet, Position after) {
    var request = new ChangeFeed.Request("notes", after, 1, 0);
    var client = fleet.node("n1").lane(1).clientService();
    Outcome<ChangeFeed.Page> page = fleet.await(then -> client.changes(request, then));
    return ((Outcome.Done<ChangeFeed.Page>) page).value();
  }

  private static ByteString note(String key) {
    return ByteString.copyFromUtf8(
        "{\"put\":[{\"channel\":\"notes\",\"key\":\"%s\",\"tuple\":{}}]}".formatted(key));
  }

  private static Timings withRpc(RpcTimings rpc) {
    var usual = Timings.DEFAULT;
    return new Timings(
        usual.raft(),
        usual.detector(),
        rpc,
        usual.control(),
        usual.admission(),
        usual.commit(),
        usual.shard(),
        usual.workflow(),
        usual.request());
  }

  private static void put(Fleet fleet, String id) {
    var client = fleet.node("n1").lane(1).clientService();
    Outcome<Status> outcome = fleet.await(then -> client.transact(id, note("k"), then));
    assertThat(outcome.toString()).contains("committed: true");
  }

  private static void assertReadable(Fleet fleet, String node) {
    fleet.scheduler.runFor(60_000);
    var client = fleet.node(node).lane(1).clientService();
    Outcome<Snapshots.Reading> read = fleet.await(then -> client.read(NOTES, 10, null, then));
    assertThat(read).as(UNREADABLE).isInstanceOf(Outcome.Done.class);
    assertThat(((Outcome.Done<Snapshots.Reading>) read).value().results().getFirst()).hasSize(1);
  }
}
