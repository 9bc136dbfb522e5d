package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.Export;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.workflow.Program;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resharding fills no disk, and gives back the room that it takes. */
class SplitRoomTest {
  private static final int WORKFLOWS = 300;
  private static final ByteString EMPTY = ByteString.copyFromUtf8("{}");

  private Fleet fleet = Fleet.founded(1, 3, 1, 3);

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2", "n3"})
  void aSplitStopsShortOfFillingADisk(String tight) {
    putBlobs();
    var disk = fleet.machines.get(tight).disk;
    long capacity = disk.usedBytes() * 5 / 4;
    disk.setCapacityBytes(capacity);

    reshard(2);
    fleet.scheduler.runFor(10_000);

    assertThat(disk.usedBytes()).as("bytes on a disk that had little room").isLessThan(capacity);
    assertThat(Groups.shardCount(fleet.view())).isOne();
    disk.setCapacityBytes(Long.MAX_VALUE);
    awaitShards(2);
  }

  @Test
  void soDoesANodeThatHasMissedOne() {
    fleet = Fleet.founded(1, 5, 1, 5);
    putBlobs();
    fleet.scheduler.runFor(30_000); // A quiet shard's state is flushed that seldom.
    var disk = fleet.machines.get("n5").disk;
    fleet.cutOff.add("n5");
    reshard(2);
    fleet.kill("n5");
    fleet.cutOff.clear();
    fleet.awaitThat("both shards serve", () -> Groups.shardCount(fleet.view()) == 2);
    assertThat(disk.mount(fleet.scheduler.newLoop()).stateBytes(Groups.ofShard(0)))
        .as("the state that it has flushed, and so needs no room for")
        .isGreaterThan(400_000);
    long capacity = disk.usedBytes() * 9 / 8;
    disk.setCapacityBytes(capacity);

    fleet.start("n5");

    for (int step = 0; step < 1_000; step++) {
      fleet.scheduler.runFor(10);
      assertThat(disk.usedBytes()).as("bytes on a disk that had little room").isLessThan(capacity);
    }
    assertThat(fleet.overview().shards().get(1).waiting().get("n5")).contains("no room");
    disk.setCapacityBytes(Long.MAX_VALUE);
    fleet.awaitRest();
  }

  /** The copy would fit, but not the compaction that a real disk makes of it meanwhile. */
  @Test
  void aSplitCopiesNothingUntilThereIsRoomToCompactTheCopy() {
    putBlobs();
    var disk = fleet.machines.get("n2").disk;
    long size = stateBytes();
    disk.setCapacityBytes(disk.usedBytes() + size * 23 / 10);

    reshard(2);
    fleet.scheduler.runFor(10_000);

    assertThat(Groups.shardCount(fleet.view())).isOne();
    assertThat(disk.mount(fleet.scheduler.newLoop()).stateBytes(Groups.ofShard(1)))
        .isLessThan(size / 100);
    disk.setCapacityBytes(disk.usedBytes() + size * 26 / 10);
    awaitShards(2);
  }

  /** Changes are recent for 45 s, and archived afterwards. */
  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void eachHalfKeepsOnlyItsOwnChanges(long ageMillis) {
    putBlobs();
    fleet.scheduler.runFor(ageMillis);
    put("last", "");
    fleet.scheduler.runFor(5_000);
    var changes = changes();
    long before = stateBytes();

    reshard(8);
    awaitShards(8);

    assertThat(stateBytes()).as("bytes of state").isLessThan(before * 11 / 10);
    assertThat(changes).hasSize(21).isEqualTo(changes());
  }

  @Test
  void andOnlyItsOwnFinishedWorkflows() {
    finishWorkflows();
    var journals = journals();
    long before = stateBytes();

    reshard(8);
    awaitShards(8);

    assertThat(stateBytes()).as("bytes of state").isLessThan(before * 11 / 10);
    List.of("n1", "n2", "n3").forEach(this::restart);
    assertThat(journals()).isEqualTo(journals);
  }

  @Test
  void whichArePurgedAsEver() {
    var brief = new HomePolicy(Duration.ofMinutes(2), Duration.ofMinutes(3), false);
    fleet = new Fleet(1, 3, new Shard.Settings(brief));
    fleet.found("n1", 1, 3);
    fleet.awaitRest();
    finishWorkflows();
    long before = stateBytes();

    reshard(4);
    awaitShards(4);
    fleet.scheduler.runFor(200_000);

    assertThat(stateBytes()).as("bytes of state").isLessThan(before / 10);
    assertThat(fleet.overview().shards())
        .allSatisfy(
            shard -> {
              assertThat(shard.census().getJournalBytes()).isZero();
              assertThat(shard.census().getOutcomeBytes()).isZero();
            });
  }

  private void putBlobs() {
    IntStream.range(0, 20).forEach(i -> put("k" + i, "x".repeat(20_000)));
    fleet.scheduler.runFor(10_000);
  }

  private void put(String key, String text) {
    var put = "{'put':[{'channel':'c','key':'%s','tuple':{'text':'%s'}}]}".formatted(key, text);
    var body = ByteString.copyFromUtf8(put.replace('\'', '"'));
    this.<Status>done(then -> clients().transact(key, body, then));
  }

  private void finishWorkflows() {
    var answer = ByteString.copyFromUtf8("{\"pad\":\"%s\"}".formatted("x".repeat(500)));
    fleet.services =
        loop -> (_, then) -> loop.soon(() -> then.accept(new CallTransport.Responded(200, answer)));
    var jar = Program.pack(List.of(Asking.class));
    this.<Admin.Deployed>done(
        then -> fleet.admin("n1").deploy(jar, Map.of("bank", "http://bank"), then));
    for (int i = 0; i < WORKFLOWS; i++) {
      var id = "w" + i;
      this.<Status>done(then -> clients().start(id, "ask", EMPTY, "", then));
    }
    fleet.scheduler.runFor(10_000);
  }

  private List<Export> journals() {
    var inspector = fleet.node("n1").lane(1).inspector();
    return IntStream.range(0, WORKFLOWS)
        .mapToObj(i -> this.<Export>done(then -> inspector.export("w" + i, then)))
        .toList();
  }

  private List<AppliedCommit> changes() {
    var all = new ChangeFeed.Request("c", Position.getDefaultInstance(), 100, 0);
    return this.<ChangeFeed.Page>done(then -> clients().changes(all, then)).commits();
  }

  private long stateBytes() {
    var disk = fleet.machines.get("n2").disk.mount(fleet.scheduler.newLoop());
    return IntStream.range(0, Groups.shardCount(fleet.view()))
        .mapToLong(shard -> disk.stateBytes(Groups.ofShard(shard)))
        .sum();
  }

  private void reshard(int shards) {
    this.<Integer>done(then -> fleet.admin("n1").reshard(shards, then));
  }

  private void awaitShards(int shards) {
    fleet.awaitThat("all shards serve", () -> Groups.shardCount(fleet.view()) == shards);
    fleet.scheduler.runFor(10_000);
  }

  private void restart(String node) {
    fleet.kill(node);
    fleet.start(node);
    fleet.awaitRest();
  }

  private ClientService clients() {
    return fleet.node("n1").lane(1).clientService();
  }

  private <T> T done(Consumer<Consumer<Outcome<T>>> request) {
    var outcome = fleet.await(request);
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
    return ((Outcome.Done<T>) outcome).value();
  }
}
