package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.admission.MemoryBudget.Use;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.ClusterOverview;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.sandbox.Usage;
import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each load needs more than the heap, and must still end. */
class MemoryBudgetTest {
  private static final ByteString JAR = Program.pack(List.of(Hoarding.class));
  private static final int HEAP_BYTES = 4 << 20;
  private static final int COUNT = 60;
  private static final int BYTES = 100_000;

  private long allocatedInAStep;

  /** The same, but not to open an execution or to take its progress. */
  private long allocatedByTheProgram;

  private final Guard guard =
      new Guard() {
        @Override
        public <T> T call(Usage usage, Limits limits, Supplier<T> code) {
          usage.add(0, allocatedInAStep);
          var result = code.get();
          usage.add(0, result instanceof Pause ? allocatedByTheProgram : 0);
          return result;
        }
      };

  private final ScriptedCluster cluster =
      new ScriptedCluster(
          2, Budgets.DEFAULT.withHeapBytes(HEAP_BYTES), new Isolation(guard, null, Long.MAX_VALUE));

  MemoryBudgetTest() {
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(JAR, Map.of(), then));
  }

  @Test
  void largeClaimsAreWatchedOnlyWhileTheyFitAndTheirWorkflowsStillWake() {
    for (int i = 0; i < COUNT; i++) {
      start("file" + i, "file", filing("d" + i, BYTES));
      cluster.result("file" + i);
      start("w" + i, "review", filing("d" + i, 0));
    }
    var last = "d" + (COUNT - 1);
    start("guard", "guard", filing(last, 0));
    cluster.pass(Duration.ofSeconds(100));
    assertThat(used(Use.WATCHES)).isBetween(1L, HEAP_BYTES / 4L);

    start("approve", "approve", filing(last, 0));
    cluster.pass(Duration.ofSeconds(1));
    assertThat(cluster.status("w" + (COUNT - 1)).getEnding().getCommitted()).isTrue();
    assertThat(cluster.result("guard")).isEqualTo("gone");
  }

  @Test
  void commitsForAShardThatIsDownWaitInTheStore() {
    var key = namesOn(1).findFirst().orElseThrow();
    var attempts = new ArrayList<HomeCommand>();
    onHomeCommand(
        command -> {
          if (command.getAppend().hasAttempt()) {
            attempts.add(command);
          }
        });
    cluster.lane().router().unhost(Groups.ofShard(1));
    var ids = namesOn(0).limit(200).toList();
    var healthy = filing(ids.getFirst(), 30_000);
    var accepted = new ArrayList<String>();
    for (var id : ids) {
      if (tryToStart(id, "file", filing(key, 30_000)) instanceof Outcome.Done) {
        accepted.add(id);
      }
      if (accepted.size() == COUNT) {
        var other = namesOn(0).skip(ids.size()).findFirst().orElseThrow();
        start(other, "file", healthy);
        assertThat(cluster.result(other)).isEqualTo("filed");
      }
    }
    assertThat(attempts.size()).isLessThan(20);
    assertThat(accepted).isEqualTo(ids);
    expectTheBacklogToFit();

    cluster.failOver();
    cluster.pass(Duration.ofSeconds(5));
    accepted.forEach(id -> assertThat(cluster.result(id)).isEqualTo("filed"));
    assertThat(used(Use.ATTEMPTS) + used(Use.DEFERRED_WORKFLOWS)).isZero();
  }

  @Test
  void aBacklogOfCommitsForAShardThatIsDownRefusesNoBystanders() {
    var down = namesOn(1).findFirst().orElseThrow();
    cluster.lane().router().unhost(Groups.ofShard(1));
    namesOn(0).limit(300).forEach(id -> start(id, "file", filing(down, 30_000)));

    expectBystandersToCommit(down);
  }

  @Test
  void butItsOwnTypeIsRefusedOnceItHasUsedItsRoomOnDisk() {
    var down = namesOn(1).findFirst().orElseThrow();
    cluster.lane().router().unhost(Groups.ofShard(1));
    cluster.pass(Duration.ofSeconds(5));

    var names = namesOn(0).limit(4_001).toList();
    int accepted = 0;
    for (var id : names.subList(1, names.size())) {
      accepted += tryToStart(id, "file", filing(down, 1_000)) instanceof Outcome.Done ? 1 : 0;
      cluster.pass(Duration.ofMillis(5));
    }
    assertThat(accepted).isBetween(1_500, 2_800);
    start(names.getFirst(), "approve", filing(names.getFirst(), 0));
  }

  @Test
  void aTransactionIsThenRefusedOnlyIfItNeedsThatShard() {
    var down = namesOn(1).findFirst().orElseThrow();
    cluster.lane().router().unhost(Groups.ofShard(1));
    var names = namesOn(0).iterator();
    var refusals = new ArrayList<String>();
    var bystanders = new ArrayList<Outcome<Status>>();
    var clients = cluster.lane().clientService();

    for (int i = 0; i < 4_000 && refusals.size() < 50; i++) {
      clients.transact(
          names.next(),
          putAt(down),
          outcome -> {
            if (outcome instanceof Outcome.Refused<Status>(var _, var detail)) {
              refusals.add(detail);
              var healthy = names.next();
              clients.transact(healthy, putAt(healthy), bystanders::add);
            }
          });
      cluster.pass(Duration.ofMillis(5));
    }
    cluster.pass(Duration.ofSeconds(5));

    assertThat(refusals).isNotEmpty().allMatch(it -> it.contains("shard 1 has no majority"));
    assertThat(bystanders)
        .hasSameSizeAs(refusals)
        .allMatch(
            it -> it instanceof Outcome.Done<Status>(var end) && end.getEnding().getCommitted());
  }

  @Test
  void norDoesOneOfWorkflowsThatWaitToReadFromIt() {
    startAudits(600);
    cluster.pass(Duration.ofSeconds(30));
    var down = namesOn(1).findFirst().orElseThrow();
    var late = namesOn(0).skip(600).findFirst().orElseThrow();
    start(late, "audit", report(0, late));
    assertThat(results(List.of(late))).containsOnly("0");

    expectBystandersToCommit(down);
  }

  @Test
  void whileNoShardIsDownAFullBacklogRefusesOnlyTheTypeThatFillsIt() {
    var names = namesOn(0).limit(402).toList();
    var backlog = names.subList(0, 400);
    long due = wallMillis() + 200_000;
    backlog.forEach(id -> start(id, "due", report(due, "x".repeat(BYTES))));
    cluster.pass(Duration.ofMillis(due - wallMillis() - 1_000));
    cluster.commitMillis = 50;
    cluster.pass(Duration.ofSeconds(4));

    assertThat(tryToStart(names.get(400), "due", report(due, "x")))
        .isInstanceOfSatisfying(
            Outcome.Refused.class, it -> assertThat(it.why()).isEqualTo(Outcome.Why.OVERLOADED));
    start(names.get(401), "approve", filing(names.get(401), 0));

    cluster.pass(Duration.ofSeconds(120));
    assertThat(census(0).getRunning()).isZero();
    start(names.get(400), "due", report(due, "x"));
  }

  private void expectTheBacklogToFit() {
    for (var use : List.of(Use.ASSIGNED_WORKFLOWS, Use.DEFERRED_WORKFLOWS)) {
      assertThat(used(use)).isLessThanOrEqualTo(cluster.lane().scheduler().memory().ceiling(use));
    }
  }

  private void expectBystandersToCommit(String down) {
    var names = namesOn(0).skip(1_000).limit(200).toList();

    for (var id : names.subList(0, 50)) {
      cluster.lane().clientService().transact(id, putAt(down), _ -> {});
      cluster.pass(Duration.ofMillis(20));
    }
    for (var id : names.subList(50, 100)) {
      start(id, "lateApprove", report(0, down));
      cluster.pass(Duration.ofMillis(200));
    }
    cluster.pass(Duration.ofSeconds(3));
    expectTheBacklogToFit();

    for (var id : names.subList(100, 105)) {
      start(id, "approve", filing(id, 0));
      assertThat(results(List.of(id))).containsOnly("approved");
    }
    for (var id : names.subList(105, 110)) {
      cluster.lane().clientService().transact(id, putAt(id), _ -> {});
      cluster.pass(Duration.ofMillis(20));
      assertThat(results(List.of(id))).hasSize(1);
      assertThat(cluster.status(id).getEnding().getCommitted()).isTrue();
    }
  }

  private static ByteString putAt(String key) {
    return ByteString.copyFromUtf8(
        "{\"put\":[{\"channel\":\"notes\",\"key\":\"" + key + "\",\"tuple\":{}}]}");
  }

  @Test
  void workflowsWithLargeInputsDoNotStayCached() {
    startSleepers(BYTES);
    cluster.pass(Duration.ofSeconds(60));
    IntStream.range(0, COUNT).forEach(i -> cluster.status("w" + i));
    long before = cluster.reads;
    IntStream.range(0, COUNT).forEach(i -> cluster.status("w" + i));
    assertThat(cluster.reads - before).isGreaterThanOrEqualTo(COUNT);
  }

  @Test
  void largeWorkflowsThatAreDueTogetherRunAFewAtATime() {
    long due = startSleepers(BYTES);
    cluster.pass(Duration.ofMillis(due - wallMillis() - 1_000));
    cluster.commitMillis = 20;
    assertThat(mostInMemoryFor(Duration.ofSeconds(5))).isBetween(1, COUNT / 4);
    IntStream.range(0, COUNT).forEach(i -> assertThat(cluster.result("w" + i)).isEqualTo("100000"));
    assertThat(used(Use.WOKEN_WORKFLOWS)).isZero();
  }

  @Test
  void sleepersThatEachKeepALittleAreEvictedWhenTheyKeepMuchInSum() {
    allocatedInAStep = BYTES;
    long due = startSleepers(1);
    cluster.pass(Duration.ofSeconds(5));
    assertThat(cluster.lane().workflowsInMemory()).isLessThan(COUNT / 4);
    cluster.pass(Duration.ofMillis(due - wallMillis()));
    IntStream.range(0, COUNT).forEach(i -> assertThat(cluster.result("w" + i)).isEqualTo("1"));
  }

  @Test
  void runsThatWereLetInSmallDoNotAllGrowWhileTheirAppendsWait() {
    allocatedByTheProgram = HEAP_BYTES / 32;
    cluster.commitMillis = 200;
    var input = ByteString.copyFromUtf8(report(wallMillis() + 20_000, "x"));
    var ids = IntStream.range(0, COUNT).mapToObj(i -> "w" + i).toList();
    ids.forEach(id -> cluster.lane().clientService().start(id, "due", input, "", _ -> {}));

    assertThat(mostFor(Duration.ofSeconds(19), () -> used(Use.ACTIVE_RUNS)))
        .as("what active runs hold")
        .isLessThan(3L * HEAP_BYTES / 8);
    assertThat(results(ids)).containsOnly("1");
  }

  @Test
  void endingsWithLargeSuccessorsTakeTurns() {
    IntStream.range(0, COUNT).forEach(i -> start("w" + i, "split", filing("go", BYTES)));
    cluster.pass(Duration.ofSeconds(5));
    cluster.commitMillis = 20;
    var endingsByTime = new HashMap<Long, Integer>();
    var parts = new ArrayList<String>();
    onHomeCommand(
        command -> {
          var ending = command.getAppend().getEnding();
          if (ending.getCommitActions().getWorkflowsCount() > 0) {
            endingsByTime.merge(cluster.scheduler.millis() / cluster.commitMillis, 1, Integer::sum);
          } else if (ending.getResult().toStringUtf8().equals("100000")) {
            parts.add(command.getAppend().getWorkflow());
          }
        });
    start("approve", "approve", filing("go", 0));
    cluster.pass(Duration.ofSeconds(120));
    assertThat(endingsByTime.values()).allMatch(endings -> endings <= COUNT / 6);
    assertThat(parts).doesNotHaveDuplicates().hasSize(4 * COUNT);
  }

  @Test
  void parentsThatFindNoRoomAreNotReadAgainUntilThereIsSome() {
    var ids = namesOn(0).limit(COUNT + 1).toList();
    var gate = ids.getLast();
    ids.subList(0, COUNT).forEach(id -> start(id, "split", filing(gate, BYTES)));
    var parts = new HashSet<String>();
    onHomeCommand(
        command -> {
          if (command.getStart().getType().equals("part")) {
            parts.add(command.getStart().getWorkflow());
          }
        });
    cluster.lane().router().unhost(Groups.ofShard(1));
    start(gate, "approve", filing(gate, 0));
    cluster.pass(Duration.ofSeconds(120));

    long before = cluster.readBytes;
    cluster.pass(Duration.ofSeconds(10));
    assertThat(cluster.readBytes - before).isLessThan((long) COUNT * BYTES);

    cluster.failOver();
    cluster.pass(Duration.ofSeconds(120));
    assertThat(parts).hasSize(4 * COUNT);
  }

  @Test
  void runsThatWaitForAShardThatIsDownGiveWay() {
    allocatedInAStep = BYTES;
    var ids = startAudits(100);

    assertThat(mostInMemoryFor(Duration.ofSeconds(120))).isLessThan(40);
    assertThat(cluster.lane().router().openRequests(Groups.ofShard(1))).isLessThan(15);
    var healthy = namesOn(0).skip(100).findFirst().orElseThrow();
    start(healthy, "file", filing(healthy, 1));
    assertThat(cluster.result(healthy)).isEqualTo("filed");

    cluster.failOver();
    assertThat(results(ids)).containsOnly("0");
  }

  @Test
  void thoseWhoseCheckNeedsItGiveWayAtOnce() {
    allocatedInAStep = BYTES;
    var names = namesOn(0).limit(101).toList();
    var stuck = names.subList(0, 100);
    long due = wallMillis() + 20_000;
    var input = report(due, namesOn(1).findFirst().orElseThrow());
    for (var id : stuck) {
      start(id, "earlyAudit", input);
      cluster.pass(Duration.ofMillis(50));
    }
    cluster.lane().router().unhost(Groups.ofShard(1));
    cluster.pass(Duration.ofMillis(due + 1_000 - wallMillis()));

    var healthy = names.getLast();
    start(healthy, "file", filing(healthy, 1));
    cluster.pass(Duration.ofSeconds(2));
    assertThat(cluster.status(healthy).getEnding().getCommitted()).isTrue();

    cluster.failOver();
    assertThat(results(stuck)).containsOnly("0");
  }

  @Test
  void aHomeLeavesRunnableWorkflowsInTheStoreWhenEvenTheirIdsDoNotFit() {
    var ids = startAudits(600);
    var healthy = namesOn(0).skip(600).findFirst().orElseThrow();
    start(healthy, "due", report(wallMillis() + 60_000, "x"));
    assertThat(results(List.of(healthy))).containsOnly("1");
    assertThat(census(0).getActive()).isBetween(1, 300);

    cluster.failOver();
    assertThat(results(ids)).containsOnly("0");
  }

  @Test
  void aNewLeaderResumesOnlyTheAttemptsThatFitAndMakesTheOthersAgain() {
    var noLimit = cluster.lane().scheduler().memory().open(Use.ATTEMPTS);
    noLimit.add(-1L << 40); // As before there was a budget.
    var key = namesOn(1).findFirst().orElseThrow();
    cluster.lane().router().unhost(Groups.ofShard(1));
    var ids = namesOn(0).limit(COUNT).toList();
    ids.forEach(id -> start(id, "file", filing(key, 30_000)));
    cluster.pass(Duration.ofSeconds(5));
    noLimit.close();
    assertThat(used(Use.ATTEMPTS)).isGreaterThan(COUNT * 30_000L);

    cluster.failOver();
    assertThat(mostFor(Duration.ofSeconds(1), () -> used(Use.ATTEMPTS)))
        .isLessThan(COUNT * 10_000L);
    assertThat(results(ids)).containsOnly("filed");
    start("audit", "audit", report(wallMillis() + 100, key));
    assertThat(cluster.result("audit")).isEqualTo(String.valueOf(COUNT));
  }

  @Test
  void largeRequestsAreSentAFewAtATime() {
    serveArchive(5_000);
    var ids = namesOn(0).limit(10).toList();
    ids.forEach(id -> start(id, "upload", filing("", BYTES)));

    assertThat(results(ids)).containsOnly("uploaded");
    assertThat(cluster.maxInFlight).isLessThan(25);
    assertThat(cluster.arrivals).hasSize(50).allMatch(it -> it.post().body().size() > BYTES);
  }

  /** So it is for the calls that rewinds have cut off, however many they are. */
  @Test
  void theRequestsOfOpenCallsStayInTheStoreWhenTheirWorkflowIsLoaded() {
    serveArchive(1_000_000);
    start("w", "upload", filing("", BYTES));
    cluster.pass(Duration.ofSeconds(120));
    cluster.failOver();
    cluster.pass(Duration.ofSeconds(120));

    long before = cluster.readBytes;
    cluster.status("w");
    assertThat(cluster.readBytes - before).isBetween(1L, (long) BYTES);

    cluster.pass(Duration.ofSeconds(60));
    assertThat(cluster.readBytes - before).as("with their sender's questions").isLessThan(BYTES);
  }

  @Test
  void aServiceThatKeepsLargeRequestsDoesNotHoldUpAnother() {
    serveArchive(1_000_000);
    start("up", "upload", filing("", BYTES));
    cluster.pass(Duration.ofSeconds(2));
    cluster.latencyMillis = 1_000;
    var ids = namesOn(0).limit(100).toList();
    ids.forEach(id -> start(id, "pay", filing("", 3_000)));

    assertThat(results(ids)).containsOnly("paid");
  }

  @Test
  void workflowsThatWatchesHaveWokenAndThatAreStuckGiveWayToHealthyOnes() {
    var names = namesOn(0).limit(604).toList();
    var down = namesOn(1).findFirst().orElseThrow();
    var stuck = names.subList(0, 600);
    for (var id : stuck) {
      start(id, "gatedAudit", gated(names.get(0), down));
      cluster.pass(Duration.ofMillis(50));
    }
    start(names.get(600), "gatedAudit", gated(names.get(1), names.get(1)));
    start(names.get(601), "lateApprove", report(wallMillis() + 60_000, names.get(1)));
    start(names.get(602), "due", report(wallMillis() + 100_000, "x"));
    cluster.pass(Duration.ofSeconds(10));
    cluster.lane().router().unhost(Groups.ofShard(1));
    start(names.get(603), "approve", filing(names.get(0), 0));

    assertThat(results(names.subList(600, 603))).containsExactlyInAnyOrder("0", "approved", "1");
    cluster.failOver();
    assertThat(results(stuck)).containsOnly("0");
  }

  @Test
  void neitherWatchesNorTimersTakeAllTheRoomThatStuckWorkflowsGiveUp() {
    var names = namesOn(0).limit(1_504).toList();
    var down = namesOn(1).findFirst().orElseThrow();
    var timed = report(wallMillis() + 90_000, down);
    for (int i = 0; i < 1_500; i += 2) {
      start(names.get(i), "gatedAudit", gated(names.get(0), down));
      start(names.get(i + 1), "audit", timed);
      cluster.pass(Duration.ofMillis(100));
    }
    start(names.get(1_500), "gatedAudit", gated(names.get(1), names.get(1)));
    start(names.get(1_501), "lateApprove", report(wallMillis() + 60_000, names.get(1)));
    start(names.get(1_502), "due", report(wallMillis() + 100_000, "x"));
    cluster.pass(Duration.ofSeconds(10));
    cluster.lane().router().unhost(Groups.ofShard(1));
    start(names.get(1_503), "approve", filing(names.get(0), 0));

    assertThat(results(names.subList(1_500, 1_503)))
        .containsExactlyInAnyOrder("0", "approved", "1");
    assertThat(census(0).getActive()).isLessThan(400);
  }

  /** With this many, their turn at the worker always came while their home had left them out. */
  @Test
  void aWorkflowThatWasLeftOutStillGetsItsTurnAtItsWorker() {
    var names = namesOn(0).limit(404).toList();
    var down = namesOn(1).findFirst().orElseThrow();
    var timed = report(wallMillis() + 35_000, down);
    for (int i = 0; i < 400; i++) {
      boolean isGated = i % 2 == 0;
      start(
          names.get(i),
          isGated ? "gatedAudit" : "audit",
          isGated ? gated(names.get(0), down) : timed);
      cluster.pass(Duration.ofMillis(50));
    }
    start(names.get(400), "gatedAudit", gated(names.get(1), names.get(1)));
    start(names.get(403), "due", report(wallMillis() + 100_000, "x"));
    start(names.get(401), "lateApprove", report(wallMillis() + 60_000, names.get(1)));
    cluster.pass(Duration.ofSeconds(10));
    cluster.lane().router().unhost(Groups.ofShard(1));
    start(names.get(402), "approve", filing(names.get(0), 0));

    assertThat(results(List.of(names.get(400), names.get(401), names.get(403))))
        .containsExactlyInAnyOrder("0", "approved", "1");
  }

  @Test
  void commitsThatWatchesLedToAndThatFindNoRoomDoNotKeepTheLaneBusy() {
    var names = namesOn(0).limit(601).toList();
    var stuck = names.subList(0, 600);
    var input = gated(names.get(0), namesOn(1).findFirst().orElseThrow());
    for (var id : stuck) {
      start(id, "gatedFile", input);
      cluster.pass(Duration.ofMillis(50));
    }
    cluster.pass(Duration.ofSeconds(10));
    cluster.lane().router().unhost(Groups.ofShard(1));
    start(names.get(600), "approve", filing(names.get(0), 0));

    int[] tasks = {0};
    assertThat(cluster.scheduler.runUntil(() -> ++tasks[0] > 500_000, 20_000))
        .as("the lane spins")
        .isFalse();
    cluster.failOver();
    assertThat(results(stuck)).containsOnly("filed");
  }

  @Test
  void commitsThatWaitForAShardThatIsDownLeaveRoomForHealthyWorkflows() {
    var names = namesOn(0).limit(601).toList();
    var input = report(wallMillis() + 50_000, namesOn(1).findFirst().orElseThrow());
    var stuck = names.subList(0, 600);
    for (var id : stuck) {
      start(id, "lateApprove", input);
      cluster.pass(Duration.ofMillis(50));
    }
    start(names.get(600), "due", report(wallMillis() + 30_000, "x"));
    cluster.lane().router().unhost(Groups.ofShard(1));

    assertThat(results(names.subList(600, 601))).containsOnly("1");
    cluster.failOver();
    assertThat(results(stuck)).containsOnly("approved");
  }

  private static String gated(String gate, String key) {
    return "{\"gate\":\"" + gate + "\",\"key\":\"" + key + "\"}";
  }

  private void serveArchive(long latencyMillis) {
    var services = Map.of("archive", "http://archive", "bank", "http://bank");
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(JAR, services, then));
    cluster.latencyMillis = latencyMillis;
    cluster.service =
        _ -> new CallTransport.Responded(200, ByteString.copyFromUtf8("{\"text\":\"\"}"));
  }

  /** Starts workflows on shard 0 that will soon read from shard 1, which is taken down. */
  private List<String> startAudits(int count) {
    var input = report(wallMillis() + 50_000, namesOn(1).findFirst().orElseThrow());
    var ids = namesOn(0).limit(count).toList();
    for (var id : ids) {
      start(id, "audit", input);
      cluster.pass(Duration.ofMillis(50));
    }
    cluster.lane().router().unhost(Groups.ofShard(1));
    return ids;
  }

  /** Waits for all at once, since this cluster keeps an outcome only briefly. */
  private List<String> results(List<String> ids) {
    var results = new ArrayList<String>();
    for (var id : ids) {
      cluster
          .lane()
          .clientService()
          .status(
              id,
              600_000,
              outcome -> {
                var ending = ((Outcome.Done<Status>) outcome).value().getEnding();
                results.add(ending.getResult().toStringUtf8().replace("\"", ""));
              });
    }
    assertThat(cluster.scheduler.runUntil(() -> results.size() == ids.size(), 700_000)).isTrue();
    return results;
  }

  private Census census(int shard) {
    ClusterOverview overview = cluster.scheduler.await(10_000, cluster.lane().admin()::cluster);
    return overview.shards().get(shard).census();
  }

  private static String report(long dueMillis, String text) {
    return "{\"dueMillis\":" + dueMillis + ",\"text\":\"" + text + "\"}";
  }

  private long mostFor(Duration time, LongSupplier measure) {
    long[] most = {0};
    cluster.scheduler.runUntil(
        () -> {
          most[0] = Math.max(most[0], measure.getAsLong());
          return false;
        },
        time.toMillis());
    return most[0];
  }

  private long startSleepers(int bytes) {
    long due = wallMillis() + 200_000;
    var input = "{\"dueMillis\":" + due + ",\"text\":\"" + "x".repeat(bytes) + "\"}";
    IntStream.range(0, COUNT).forEach(i -> start("w" + i, "due", input));
    return due;
  }

  private int mostInMemoryFor(Duration time) {
    return (int) mostFor(time, cluster.lane()::workflowsInMemory);
  }

  private long wallMillis() {
    return cluster.scheduler.newLoop().wallMillis();
  }

  private long used(Use use) {
    return cluster.lane().scheduler().memory().used(use);
  }

  private void onHomeCommand(Consumer<HomeCommand> observer) {
    cluster.onProposal(
        proposal -> {
          if (proposal instanceof Command command) {
            observer.accept(command.getHome());
          }
        });
  }

  private Stream<String> namesOn(int shard) {
    return Stream.iterate(0, i -> i + 1)
        .map(i -> "n" + i)
        .filter(name -> cluster.lane().router().shardOf(name) == shard);
  }

  private static String filing(String key, int bytes) {
    return "{\"key\":\"" + key + "\",\"bytes\":" + bytes + "}";
  }

  private void start(String id, String type, String input) {
    assertThat(tryToStart(id, type, input)).isInstanceOf(Outcome.Done.class);
  }

  private Outcome<Status> tryToStart(String id, String type, String input) {
    var json = ByteString.copyFromUtf8(input);
    return cluster.ask(then -> cluster.lane().clientService().start(id, type, json, "", then));
  }
}
