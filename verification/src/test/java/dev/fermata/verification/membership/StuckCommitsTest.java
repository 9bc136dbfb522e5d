package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.inspect.CallList;
import dev.fermata.core.inspect.Coverage;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.ListCalls;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.lane.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Commits wait for a shard that is down, at a home whose memory for attempts is spent. */
class StuckCommitsTest {
  private static final int STUCK = 200;

  private final Fleet fleet = Fleet.founded(1, 2, 2, 1);
  private final String survivor = fleet.view().getGroups(Groups.CONTROL).getPreferredLeader();
  private final List<String> healthy = namesOn(true).limit(STUCK + 1).toList();
  private final String down = namesOn(false).findFirst().orElseThrow();

  @Test
  void aHealthyShardCommitsWhileOthersWaitForTheOneThatIsDown() {
    commitBesideStuckCommitsTo(List.of(down));
  }

  @Test
  void alsoIfTheyHaveAPartAtTheHealthyShardToo() {
    commitBesideStuckCommitsTo(List.of(healthy.get(0), down));
  }

  @Test
  void alsoIfTheHealthyShardHasAlreadyGrantedTheirHolds() {
    deploy();
    var input = inputOf(List.of(healthy.get(0), down));
    fleet.kill(nodeOf(down));
    healthy
        .subList(0, STUCK)
        .forEach(id -> lane().clientService().start(id, "copy", input, "", _ -> {}));
    fleet.scheduler.runFor(50);
    assertThat(lane().scheduler().memory().used(MemoryBudget.Use.HOLDS)).isPositive();
    spend(MemoryBudget.Use.ATTEMPTS);
    spend(MemoryBudget.Use.HOLDS);

    expectAHealthyCommit();
  }

  @Test
  void aBacklogOfStuckCommitsRefusesNoHealthyWorkflowOfTheirType() {
    deploy();
    fleet.kill(nodeOf(down));
    fleet.scheduler.runFor(5_000);
    spend(MemoryBudget.Use.ATTEMPTS);
    var memory = lane().scheduler().memory();
    var deferred = MemoryBudget.Use.DEFERRED_WORKFLOWS;
    memory.open(deferred).add(memory.share(deferred));
    for (var id : namesOn(true).skip(STUCK + 1).limit(600).toList()) {
      var _ = tryToStart(id, List.of(down));
    }

    var id = healthy.getLast();
    assertThat(tryToStart(id, List.of(id)))
        .as("the start of a workflow for a healthy shard")
        .isInstanceOf(Outcome.Done.class);
    expectAHealthyCommit();
  }

  @Test
  void theBodiesOfStuckTransactionsKeepNoOtherAtTheDoor() {
    fleet.kill(nodeOf(down));
    for (var id : namesOn(true).skip(STUCK + 1).limit(700).toList()) {
      lane().clientService().transact(id, put(down, 30_000), _ -> {});
      fleet.scheduler.runFor(1);
    }

    var id = healthy.getLast();
    Outcome<Status> outcome =
        fleet.await(then -> lane().clientService().transact(id, put(id, 1), then));
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
  }

  @Test
  void largeTransactionsThatAreStuckKeepNoOtherLargeOneOut() {
    fleet.kill(nodeOf(down));
    fleet.scheduler.runFor(5_000);
    var ids = namesOn(true).skip(STUCK + 1).iterator();
    var outcomes = new ArrayList<Outcome<Status>>();
    for (int i = 0; i < 200; i++) {
      lane().clientService().transact(ids.next(), put(down, 40_000), _ -> {});
      lane().clientService().transact(ids.next(), put(healthy.getLast(), 40_000), outcomes::add);
      fleet.scheduler.runFor(25);
    }
    fleet.scheduler.runFor(1_000);

    assertThat(outcomes.stream().filter(it -> it.toString().contains("committed: true")).count())
        .isEqualTo(200);
  }

  @Test
  void aPartialListDoesNotWaitForTheShardAndHasItAgainOnceItIsBack() {
    var dead = nodeOf(down);
    fleet.kill(dead);
    fleet.scheduler.runFor(20_000);

    long askedAt = fleet.scheduler.millis();
    assertThat(silentInAList()).containsExactly(lane().router().shardOf(down));
    assertThat(fleet.scheduler.millis() - askedAt).isLessThan(500);

    fleet.start(dead);
    fleet.awaitRest();
    assertThat(silentInAList()).isEmpty();
  }

  @Test
  void anyOtherListFailsRatherThanLeaveTheShardOut() {
    fleet.kill(nodeOf(down));
    var browse = Browse.newBuilder().setLimit(10).build();
    var calls = ListCalls.newBuilder().setFailed(true).setLimit(10).build();
    var named = "Shards [%d] did not answer".formatted(lane().router().shardOf(down));

    // At first the node is not yet known to be down.
    for (int round = 0; round < 2; round++) {
      Outcome<Page> page = fleet.await(then -> lane().inspector().list(browse, then));
      assertThat(page).isInstanceOf(Outcome.Unknown.class).asString().contains(named);
      Outcome<CallList> listed = fleet.await(then -> lane().inspector().calls(calls, then));
      assertThat(listed).isInstanceOf(Outcome.Unknown.class).asString().contains(named);
      fleet.scheduler.runFor(20_000);
    }
  }

  private List<Integer> silentInAList() {
    var browse = Browse.newBuilder().setLimit(10).build();
    Outcome<Page> page =
        fleet.await(then -> lane().inspector().list(browse, Coverage.PARTIAL, then));
    return ((Outcome.Done<Page>) page).value().silent();
  }

  private static ByteString put(String key, int bytes) {
    return ByteString.copyFromUtf8(
        "{\"put\":[{\"channel\":\"notes\",\"key\":\"%s\",\"tuple\":{\"text\":\"%s\"}}]}"
            .formatted(key, "x".repeat(bytes)));
  }

  private void commitBesideStuckCommitsTo(List<String> keys) {
    deploy();
    fleet.kill(nodeOf(down));
    fleet.scheduler.runFor(5_000);
    spend(MemoryBudget.Use.ATTEMPTS);
    healthy.subList(0, STUCK).forEach(id -> start(id, keys));
    fleet.scheduler.runFor(5_000);

    expectAHealthyCommit();
  }

  private void deploy() {
    var jar = Program.pack(List.of(Copying.class));
    Outcome<Admin.Deployed> deployed =
        fleet.await(then -> fleet.admin(survivor).deploy(jar, Map.of(), then));
    assertThat(deployed).isInstanceOf(Outcome.Done.class);
    fleet.scheduler.runFor(3_000);
  }

  /** This stands for the many thousands of commits that it takes on a real heap. */
  private void spend(MemoryBudget.Use use) {
    lane().scheduler().memory().open(use).add(1L << 40);
  }

  private void expectAHealthyCommit() {
    var id = healthy.getLast();
    start(id, List.of(id));
    Outcome<Status> status = fleet.await(then -> lane().clientService().status(id, 60_000, then));

    assertThat(((Outcome.Done<Status>) status).value().getEnding().getCommitted())
        .as("the healthy workflow has committed")
        .isTrue();
  }

  private static ByteString inputOf(List<String> keys) {
    return ByteString.copyFromUtf8("{\"keys\":[\"" + String.join("\",\"", keys) + "\"]}");
  }

  private void start(String id, List<String> keys) {
    assertThat(tryToStart(id, keys)).isInstanceOf(Outcome.Done.class);
  }

  private Outcome<Status> tryToStart(String id, List<String> keys) {
    return fleet.await(then -> lane().clientService().start(id, "copy", inputOf(keys), "", then));
  }

  private Stream<String> namesOn(boolean theSurvivor) {
    return IntStream.range(0, 10_000)
        .mapToObj(i -> "n" + i)
        .filter(name -> nodeOf(name).equals(survivor) == theSurvivor);
  }

  private String nodeOf(String name) {
    int group = Groups.ofShard(lane().router().shardOf(name));
    return fleet.view().getGroups(group).getPreferredLeader();
  }

  private Lane lane() {
    return fleet.node(survivor).lane(1);
  }
}
