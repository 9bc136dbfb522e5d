package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Program;
import dev.fermata.lane.Lane;
import dev.fermata.replication.store.Keys;
import dev.fermata.replication.store.StateStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ids that carry their time are forgotten, and still never run twice. */
class TimedIdsTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3");
  private static final ByteString PUT =
      ByteString.copyFromUtf8("{\"put\":[{\"channel\":\"notes\",\"key\":\"k\",\"tuple\":{}}]}");
  private static final HomePolicy BRIEF =
      new HomePolicy(Duration.ofSeconds(1), Duration.ofSeconds(2), false);

  private static final long MINUTE = 60_000;
  private static final long YEAR = Duration.ofDays(365).toMillis();
  private static final byte TIMED_IDS = 0x65;
  private static final byte OTHER_IDS = 0x64;

  private final Fleet fleet = new Fleet(1, 3, new Shard.Settings(BRIEF));
  private long made;

  @BeforeEach
  void found() {
    fleet.found("n1", 1, 3);
    fleet.awaitRest();
  }

  @Test
  void theyAreStoredUntilTheHorizonPassesThemAndAreRefusedThroughout() {
    var ids = commitAndPurge(600);
    assertThat(stored(TIMED_IDS)).hasSize(600);
    assertThat(refusalOf(ids.getFirst())).isEqualTo(Why.FORGOTTEN);

    jumpClocks(NODES, 11 * MINUTE);
    assertThat(stored(TIMED_IDS)).isEmpty();
    assertThat(stored(OTHER_IDS)).isEmpty();
    assertOnlyNewIdsCommit(ids.subList(0, 5));

    // The new processes have the old time again, so only the log knows of the horizon.
    NODES.forEach(fleet::kill);
    NODES.forEach(fleet::start);
    fleet.awaitRest();
    assertThat(refusalOf(ids.getLast())).isEqualTo(Why.FORGOTTEN);
  }

  @Test
  void bothHalvesOfASplitHaveTheHorizonAndTheIdsAboveIt() {
    var ids = new ArrayList<>(commitAndPurge(10));
    jumpClocks(NODES, 11 * MINUTE);
    ids.addAll(commitAndPurge(10));

    reshard();

    assertOnlyNewIdsCommit(ids);
  }

  @Test
  void oneFastClockMovesNoHorizon() {
    commitAndPurge(3);

    jumpClocks(List.of(fleet.overview().shards().getFirst().leader()), YEAR);

    assertThat(stored(TIMED_IDS)).hasSize(3);
    assertThat(put(idAt(fleet.scheduler.newLoop().wallMillis()))).isInstanceOf(Outcome.Done.class);
  }

  @Test
  void oneFromTheFutureIsRefusedUnlessItRepeatsARequest() {
    assertThat(refusalOf(idAt(now() + 11 * MINUTE))).isEqualTo(Why.INVALID);
    var early = idAt(now() + 9 * MINUTE);
    assertThat(put(early)).isInstanceOf(Outcome.Done.class);

    fleet.node("n1").loops().forEach(loop -> loop.jumpWallClock(-YEAR));

    assertThat(put(early)).isInstanceOf(Outcome.Done.class);
  }

  @Test
  void longIdsOfOtherFormsAreKeptAsHashesWhichASplitSharesOut() {
    var ids = IntStream.range(0, 20).mapToObj(i -> "t~" + "order-".repeat(30) + i).toList();
    ids.forEach(this::put);
    jumpClocks(NODES, YEAR);
    assertThat(stored(OTHER_IDS)).hasSize(20).allMatch(key -> key.length < 40);

    reshard();

    assertThat(stored(OTHER_IDS)).hasSize(20);
    assertOnlyNewIdsCommit(ids);
  }

  @Test
  void childrenAndTheRunsOfAConsumerLeaveNoIdForGood() {
    deployFamily();
    var consumer = Json.parse(json("{'kind': 'consumer', 'channel': 'jobs', 'type': 'breed'}"));
    assertThat(fleet.<Outcome<Json>>await(then -> lane().triggers().define("c", consumer, then)))
        .isInstanceOf(Outcome.Done.class);
    var jobs = "{'put': [{'channel': 'jobs', 'key': '', 'tuple': {'generations': 3}, 'count': 5}]}";
    fleet.<Outcome<Status>>await(then -> clients().transact(idAt(now()), json(jobs), then));
    fleet.scheduler.runFor(120_000);
    assertThat(stored(TIMED_IDS)).hasSize(1 + 5 * 4);

    jumpClocks(NODES, 11 * MINUTE);

    assertThat(stored(TIMED_IDS)).isEmpty();
    assertThat(stored(OTHER_IDS)).as("that of the consumer's definition").hasSize(1);
  }

  @Test
  void aChildStartsOnceEvenIfItsIdIsBehindTheHorizon() {
    deployFamily();
    var job = json("{'generations': 0}");
    fleet.<Outcome<Status>>await(then -> clients().start("parent", "late", job, "", then));
    commitAndPurge(1);
    jumpClocks(NODES, 11 * MINUTE);
    assertThat(stored(TIMED_IDS)).isEmpty();

    var ending = new AtomicReference<Outcome<Status>>();
    clients().status("parent", MINUTE, ending::set);
    fleet.scheduler.runFor(3 * MINUTE);
    var result = ((Outcome.Done<Status>) ending.get()).value().getEnding().getResult();
    var child = ((Json.Text) Json.parse(result)).value();

    assertThat(fleet.<Outcome<Status>>await(then -> clients().start(child, "note", job, "", then)))
        .isInstanceOfSatisfying(
            Outcome.Refused.class, it -> assertThat(it.why()).isEqualTo(Why.FORGOTTEN));
    var born = Query.newBuilder().setPattern(Patterns.any(Limits.channel("born", ""))).build();
    Outcome<Snapshots.Reading> read =
        fleet.await(then -> clients().read(List.of(born), 10, null, then));
    assertThat(((Outcome.Done<Snapshots.Reading>) read).value().results().getFirst())
        .extracting(Row::getCount)
        .containsExactly(1L);
  }

  @Test
  void twoNamesBeforeOneTimeAreTwoIds() {
    var time = idAt(now());
    put("a#" + time);
    fleet.scheduler.runFor(10_000);

    assertThat(stored(TIMED_IDS)).hasSize(1);
    assertThat(refusalOf("a#" + time)).isEqualTo(Why.FORGOTTEN);
    assertThat(put("b#" + time)).isInstanceOf(Outcome.Done.class);
  }

  private void deployFamily() {
    var jar = Program.pack(List.of(Family.class));
    Outcome<Admin.Deployed> outcome =
        fleet.await(then -> lane().admin().deploy(jar, Map.of(), then));
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
    fleet.scheduler.runFor(3_000);
  }

  private Lane lane() {
    return fleet.node("n1").lane(1);
  }

  private ClientService clients() {
    return lane().clientService();
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }

  private void assertOnlyNewIdsCommit(List<String> used) {
    assertThat(used).allMatch(id -> refusalOf(id) == Why.FORGOTTEN);
    assertThat(put(idAt(now() - 9 * MINUTE))).isInstanceOf(Outcome.Done.class);
  }

  private List<String> commitAndPurge(int count) {
    var ids = IntStream.range(0, count).mapToObj(_ -> idAt(now())).toList();
    assertThat(ids).allMatch(id -> put(id) instanceof Outcome.Done);
    fleet.scheduler.runFor(10_000);
    return ids;
  }

  private void reshard() {
    fleet.<Outcome<Integer>>await(then -> fleet.admin("n1").reshard(4, then));
    fleet.awaitThat("all shards serve", () -> Groups.shardCount(fleet.view()) == 4);
    fleet.scheduler.runFor(10_000);
  }

  private void jumpClocks(List<String> nodes, long millis) {
    nodes.forEach(node -> fleet.node(node).loops().forEach(loop -> loop.jumpWallClock(millis)));
    fleet.scheduler.runFor(40_000);
  }

  private long now() {
    return fleet.node("n1").loops().getFirst().wallMillis();
  }

  private String idAt(long wallMillis) {
    return "t~" + new UUID((wallMillis << 16) | 0x7000, Long.MIN_VALUE | ++made);
  }

  private Outcome<Status> put(String id) {
    return fleet.await(then -> fleet.node("n1").lane(1).clientService().transact(id, PUT, then));
  }

  private Why refusalOf(String id) {
    return put(id) instanceof Outcome.Refused<Status> refused ? refused.why() : null;
  }

  /** The keys of one table, in all shards. */
  private List<byte[]> stored(byte table) {
    var disk = fleet.machines.get("n1").disk.mount(fleet.scheduler.newLoop()).state();
    var keys = new ArrayList<byte[]>();
    for (int shard = 0; shard < Groups.shardCount(fleet.view()); shard++) {
      int group = Groups.ofShard(shard);
      long generation = StateStore.headIn(disk, group).getGeneration();
      disk.scan(
          Keys.of(group, generation, new byte[] {table}),
          Keys.of(group, generation, new byte[] {(byte) (table + 1)}),
          (key, _) -> keys.add(key));
    }
    return keys;
  }
}
