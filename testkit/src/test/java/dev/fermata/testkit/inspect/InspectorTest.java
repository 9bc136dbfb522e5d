package dev.fermata.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.home.state.WorkflowListing;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.inspect.Activity;
import dev.fermata.core.inspect.Inspector;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.inspect.Replay;
import dev.fermata.core.inspect.WorkflowExport;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Export;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.WorkflowSummary;
import dev.fermata.memory.SoloCluster;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InspectorTest {
  private static final long LONG_ENOUGH_TO_PARK = 3_000;
  private static final Shard.Settings RETENTION =
      new Shard.Settings(new HomePolicy(Duration.ofMinutes(10), Duration.ofDays(1), false));

  private final List<Consumer<CallTransport.Result>> calls = new ArrayList<>();
  private final SoloCluster cluster =
      new SoloCluster(1, 3, RETENTION, _ -> (_, then) -> calls.add(then));
  private final Inspector inspector = cluster.lane().inspector();
  private int transactions;

  @BeforeEach
  void deploy() {
    var jar = Program.pack(List.of(Shop.class));
    cluster.<Admin.Deployed>done(
        then -> cluster.lane().admin().deploy(jar, Map.of("till", "http://till"), then));
  }

  @Test
  void workflowsAreListedNewestFirstAndByPauseReasonAndTime() {
    var ids = new ArrayList<String>();
    long middle = 0;
    for (int i = 0; i < 300; i++) {
      var id = "w" + i * 7 % 300;
      ids.addFirst(id);
      start(id, "sell", 0);
      Status status = cluster.done(then -> cluster.lane().clientService().status(id, 0, then));
      middle = i == 150 ? status.getStartedWallMillis() : middle;
      cluster.scheduler().runFor(i == 200 ? LONG_ENOUGH_TO_PARK : 1);
    }
    for (int i = 0; i < 300; i += 10) {
      var paused = ids.get(i);
      var cancelled = ids.get(i + 1);
      cluster.<Status>done(then -> cluster.lane().clientService().pause(paused, then));
      cluster.<Status>done(then -> cluster.lane().clientService().cancel(cancelled, then));
    }
    var newest = Browse.newBuilder().setNewestFirst(true).setLimit(7).build();

    // The last changes are not saved in the first round.
    for (int round = 0; round < 2; round++) {
      assertThat(list(newest.toBuilder())).isEqualTo(ids);
      assertThat(list(newest.toBuilder().setState(Browse.State.RUNNING))).hasSize(270);
      assertThat(list(newest.toBuilder().setPaused(true)))
          .isEqualTo(IntStream.range(0, 30).mapToObj(i -> ids.get(10 * i)).toList())
          .isEqualTo(list(newest.toBuilder().setReason("operator")))
          .hasSameElementsAs(list(Browse.newBuilder().setPaused(true).setLimit(7)));
      assertThat(list(newest.toBuilder().setReason("cancelled"))).hasSize(30);
      assertThat(list(newest.toBuilder().setSinceWallMillis(middle)))
          .isEqualTo(ids.subList(0, 150));
      assertThat(list(newest.toBuilder().setUntilWallMillis(middle)))
          .isEqualTo(ids.subList(150, 300));
      assertThat(list(newest.toBuilder().setProgram("no such hash"))).isEmpty();
      cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);
      cluster.failOver();
    }
  }

  @Test
  void aPageIsFullEvenIfOneShardHasAllOfIt() {
    IntStream.range(0, 1_000)
        .mapToObj(i -> "w" + i)
        .filter(id -> cluster.lane().router().shardOf(id) == 1)
        .limit(60)
        .forEach(id -> start(id, "sell", 0));

    var browse = Browse.newBuilder().setNewestFirst(true).setLimit(50).build();
    Page page = cluster.done(then -> inspector.list(browse, then));

    assertThat(page.workflows()).hasSize(50);
  }

  @Test
  void hundredsOfListsAtOnceAllGetTheirPage() {
    start("w", "sell", 0);

    assertThat(listAtOnce(300)).hasSize(300).allMatch(InspectorTest::isPageOfOne);
  }

  @Test
  void aFloodOfListsIsRefusedInPartAndLeavesNothingBehind() {
    start("w", "sell", 0);

    assertThat(listAtOnce(5_000))
        .hasSize(5_000)
        .filteredOn(it -> !isPageOfOne(it))
        .isNotEmpty()
        .allMatch(it -> it instanceof Outcome.Refused<?> no && no.why() == Outcome.Why.OVERLOADED);
    assertThat(listAtOnce(300)).hasSize(300).allMatch(InspectorTest::isPageOfOne);
  }

  private List<Outcome<Page>> listAtOnce(int lists) {
    var outcomes = new ArrayList<Outcome<Page>>();
    var browse = Browse.newBuilder().setNewestFirst(true).setLimit(50).build();
    cluster.<Page>done(
        then -> {
          inspector.list(browse, then);
          IntStream.range(0, lists).forEach(_ -> inspector.list(browse, outcomes::add));
        });
    cluster.scheduler().runFor(Duration.ofMinutes(1).toMillis());
    return outcomes;
  }

  private static boolean isPageOfOne(Outcome<Page> outcome) {
    return outcome instanceof Outcome.Done<Page>(var page) && page.workflows().size() == 1;
  }

  @Test
  void pagesMeetEachWorkflowOnceWhetherOrNotItWasSavedYet() {
    var running = new ArrayList<String>();
    for (int i = 0; i < 900; i++) {
      // Java sorts these two the other way round than the store does.
      var id = (i % 2 == 0 ? "\uFFFD" : "\uD83D\uDE00") + i;
      start(id, "sell", 0);
      if (i % 100 < 2) {
        running.add(id);
      } else {
        cluster.<Status>done(then -> cluster.lane().clientService().cancel(id, then));
      }
      cluster.scheduler().runFor(i == 600 ? LONG_ENOUGH_TO_PARK : 0);
    }
    running.sort(WorkflowListing.ID_ORDER);

    assertThat(list(Browse.newBuilder().setState(Browse.State.RUNNING).setLimit(4)))
        .isEqualTo(running);
    assertThat(list(Browse.newBuilder().setLimit(250)))
        .hasSize(900)
        .doesNotHaveDuplicates()
        .isSortedAccordingTo(WorkflowListing.ID_ORDER);
    assertThat(list(Browse.newBuilder().setState(Browse.State.ABORTED).setLimit(7))).hasSize(882);
    assertThat(list(Browse.newBuilder().setType("count").setLimit(7))).isEmpty();
    assertThat(list(Browse.newBuilder().setPrefix("\uFFFD88").setLimit(2))).hasSize(6);

    assertThat(activity().running()).isEqualTo(running.size());
    cluster.failOver();
    cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);
    assertThat(activity().running()).isEqualTo(running.size());
  }

  @Test
  void showsWhatEachBranchWaitsForAndWhatIsStaged() {
    transact("put", "tuple", "a", 7);
    start("w", "sell", 1);
    cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);

    var summary = inspect("w").summarize();

    assertThat(summary.branches())
        .extracting(WorkflowSummary.BranchSummary::waitingFor)
        .allMatch(need -> need.at().matches("Shop.java:\\d+"))
        .extracting(WorkflowSummary.Need::verb, WorkflowSummary.Need::subject)
        .containsExactly(tuple("join", "branch 1"), tuple("call", "till/price"));
    assertThat(summary.staged())
        .map(Object::toString)
        .containsExactly("-1 × {\"number\":7} on tickets/a", "+1 × {\"number\":7} on sold/a");
    assertThat(summary.claims()).containsExactly("at least 1 × {\"number\":7} on tickets/a");
    assertThat(calls).hasSize(1);
  }

  @Test
  void aCancelledWorkflowIsShownWhereItStopped() {
    transact("put", "tuple", "a", 7);
    start("w", "sell", 1);
    cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);
    cluster.<Status>done(then -> cluster.lane().clientService().cancel("w", then));

    assertThat(inspect("w").summarize().branches().getLast().waitingFor().verb()).isEqualTo("call");
    assertThat(replay("w").difference()).isEmpty();
  }

  @Test
  void remembersResumesAndRewinds() {
    transact("put", "tuple", "a", 7);
    start("w", "sell", 1);
    cluster.scheduler().runFor(Duration.ofMinutes(5).toMillis());
    transact("take", "match", "a", 7);
    transact("put", "tuple", "a", 8);
    calls
        .getFirst()
        .accept(new CallTransport.Responded(200, ByteString.copyFromUtf8("{\"number\":950}")));
    cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);

    var workflowExport = inspect("w");

    assertThat(workflowExport.incidents()).anyMatch(incident -> incident.getResumes() == 1);
    assertThat(workflowExport.incidents())
        .anyMatch(
            incident ->
                incident.getRewinds() == 1 && incident.getAt() == 0 && incident.getUndone() > 0);
    assertThat(workflowExport.summarize().journal())
        .extracting(WorkflowSummary.Entry::outcome)
        .containsExactly("1 × {\"number\":8}", "{\"number\":950}", "");
    assertThat(replay("w").difference()).isEmpty();
    assertThat(activity().answerToAckMillis()).isNotNull();
    assertThat(activity().hottest())
        .extracting(Activity.HotChannel::channel)
        .contains("tickets", "sold");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowServiceIsNamedWithItsTimeAndTheWorkflowsDuration(boolean leaderChanges) {
    transact("put", "tuple", "a", 7);
    start("w", "sell", 1);
    cluster.scheduler().runFor(4_000);
    if (leaderChanges) {
      cluster.failOver();
    }
    cluster.scheduler().runFor(4_000);
    assertThat(activity().services().getFirst().inFlight()).isEqualTo(1);

    calls
        .getFirst()
        .accept(new CallTransport.Responded(200, ByteString.copyFromUtf8("{\"number\":950}")));
    cluster.scheduler().runFor(500);

    var activity = activity();
    var till = activity.services().getFirst();
    assertThat(till.service()).isEqualTo("till");
    assertThat(till.inFlight()).isZero();
    assertThat(till.failuresPerSecond()).isZero();
    assertThat(till.callMillis().max()).isBetween(7_000L, 9_000L);
    assertThat(activity.types()).extracting(Activity.Type::type).containsExactly("sell");
    assertThat(activity.types().getFirst().durationMillis().p50()).isBetween(8_000L, 9_000L);
    var phases = activity.ackPhaseMillis();
    assertThat(phases.run().max() + phases.prepare().max() + phases.decision().max())
        .isEqualTo(activity.answerToAckMillis().max());
    var router = cluster.lane().router();
    assertThat(activity.shards())
        .filteredOn(shard -> shard.answerToAckMillis() != null)
        .extracting(Activity.Shard::shard)
        .containsExactly(router.homeOf("w"));
    assertThat(activity.hottest())
        .isNotEmpty()
        .allMatch(hot -> hot.shard() == router.shardOf(hot.key()));
  }

  @Test
  void callsThatAreAcceptedAndNeverAnsweredAreCountedThroughFailovers() {
    transact("put", "tuple", "a", 7);
    IntStream.range(0, 5).forEach(i -> start("w" + i, "sell", 1));
    cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);
    calls.forEach(call -> call.accept(new CallTransport.Responded(202, ByteString.EMPTY)));
    cluster.scheduler().runFor(Duration.ofMinutes(5).toMillis());
    cluster.failOver();
    assertThat(activity().services()).extracting(Activity.Service::accepted).containsExactly(5L);

    cluster.<Status>done(then -> cluster.lane().clientService().cancel("w0", then));

    assertThat(activity().services()).extracting(Activity.Service::accepted).containsExactly(4L);
  }

  @Test
  void theTriggersOwnTransactionsAreNoCommits() {
    var body = "{\"put\":[{\"channel\":\"tickets\",\"key\":\"a\",\"tuple\":{}}]}";
    var id = Limits.TRIGGER_CHANNELS + "#1";

    cluster.<Status>done(
        then -> cluster.lane().clientService().transact(id, ByteString.copyFromUtf8(body), then));

    assertThat(activity().commitsPerSecond()).isZero();
    assertThat(activity().hottest()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answerToAckCountsAllWaitsSinceTheAnswerArrived(boolean leaderChanges) {
    transact("put", "tuple", "a", 7);
    start("w", "sell", 1);
    cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);
    var loop = cluster.node().loops().getFirst();

    calls
        .getFirst()
        .accept(new CallTransport.Responded(200, ByteString.copyFromUtf8("{\"number\":950}")));
    loop.pause();
    cluster.scheduler().runFor(1_200);
    if (leaderChanges) {
      cluster.failOver();
    }
    loop.resume();
    cluster.scheduler().runFor(1_000);

    assertThat(activity().answerToAckMillis().p99()).isBetween(1_200L, 2_200L);
  }

  @Test
  void aLongJournalIsShownFromItsCheckpointAndExportedWhole() {
    start("w", "count", 60_500);
    cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);

    var summary = inspect("w").summarize();
    assertThat(summary.from()).isEqualTo(60_000);
    assertThat(summary.until()).isEqualTo(60_500);
    assertThat(summary.branches().getFirst().waitingFor().subject())
        .isEqualTo("take 1 × any tuple on tickets/late");

    transact("put", "tuple", "late", 3);
    cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);
    assertThat(inspect("w").summarize().until()).isEqualTo(20_000);
    var replay = replay("w");
    assertThat(replay.difference()).isEmpty();
    assertThat(replay.run().position()).isEqualTo(60_501);
    assertThat(Replay.fate(replay.run().ending())).isEqualTo("returns {\"number\":3}");
  }

  @Test
  void aReplayDiffersIfABranchThatIsNotJoinedYetFails() {
    var sound = Program.pack(List.of(SoundFork.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(sound, Map.of(), then));
    var input = ByteString.copyFromUtf8("{\"text\":\"\"}");
    cluster.<Status>done(
        then -> cluster.lane().clientService().start("w", "later", input, "", then));
    cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);
    Export export = cluster.done(then -> inspector.export("w", then));

    assertThat(Replay.of(export, sound, 0).difference()).isEmpty();
    assertThat(Replay.of(export, Program.pack(List.of(FailingFork.class)), 0).difference())
        .hasValueSatisfying(it -> assertThat(it).contains("not joined yet"));
  }

  @Test
  void ofManyBranchesOnlySomeAreShown() {
    start("w", "crowd", 2_000);
    cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);

    var summary = inspect("w").summarize();

    assertThat(summary.forked()).isEqualTo(2_001);
    assertThat(summary.branches()).hasSize(300);
  }

  @Test
  void aLateBranchThatWaitsIsShownOnceTheOthersHaveEnded() {
    start("w", "straggle", 400);
    cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);

    var summary = inspect("w").summarize();

    assertThat(summary.branches()).hasSize(300);
    assertThat(summary.branches().getLast().number()).isEqualTo(401);
    assertThat(summary.branches().getLast().waitingFor().call()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"too-costly", "snapshot-too-old", "forbidden", "reserved"})
  void anEndingThatTheClusterImposedIsNoDifferenceInAReplay(String reason) {
    start("w", "sell", 0);
    cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);
    var export = cluster.<Export>done(then -> inspector.export("w", then)).toBuilder();
    export.getStatusBuilder().getEndingBuilder().setReason(reason);

    assertThat(Replay.of(export.build(), 0).difference()).isEmpty();
  }

  @Test
  void butOneThatTheProgramChoseIsWhateverItsReason() {
    start("w", "sell", 0);
    cluster.scheduler().runFor(LONG_ENOUGH_TO_PARK);
    var export = cluster.<Export>done(then -> inspector.export("w", then)).toBuilder();
    var own = TestCluster.of(Quitter.class).start("quit", new Quitter.None()).status();
    export.getStatusBuilder().setEnding(own.getEnding());

    assertThat(Replay.of(export.build(), 0).difference().orElse(""))
        .contains("aborts as 'cancelled'");
  }

  @Test
  void aPurgedWorkflowHasOnlyItsStatus() {
    transact("put", "tuple", "a", 7);
    assertThat(replay("t0").difference()).isEmpty();
    cluster.scheduler().runFor(Duration.ofMinutes(11).toMillis());

    assertThat(inspect("t0").summarize()).isNull();
    assertThat(cluster.<Outcome<Export>>await(then -> inspector.export("t0", then)))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.why()).isEqualTo(Outcome.Why.GONE));
  }

  private void start(String id, String type, int size) {
    var input = ByteString.copyFromUtf8("{\"size\":" + size + "}");
    cluster.<Status>done(then -> cluster.lane().clientService().start(id, type, input, "", then));
  }

  private void transact(String verb, String field, String key, int number) {
    var body =
        "{\"%s\":[{\"channel\":\"tickets\",\"key\":\"%s\",\"%s\":{\"number\":%d}}]}"
            .formatted(verb, key, field, number);
    var id = "t" + transactions++;
    cluster.<Status>done(
        then -> cluster.lane().clientService().transact(id, ByteString.copyFromUtf8(body), then));
  }

  private List<String> list(Browse.Builder browse) {
    var ids = new ArrayList<String>();
    for (var after = ""; after != null; ) {
      browse.setAfter(after);
      Page page = cluster.done(then -> inspector.list(browse.build(), then));
      assertThat(page.workflows()).hasSizeLessThanOrEqualTo(browse.getLimit());
      page.workflows().forEach(status -> ids.add(status.getWorkflow()));
      after = page.next();
    }
    return ids;
  }

  private WorkflowExport inspect(String id) {
    return cluster.done(then -> inspector.inspect(id, then));
  }

  private Replay replay(String id) {
    return Replay.of(cluster.<Export>done(then -> inspector.export(id, then)), 0);
  }

  private Activity activity() {
    return cluster.done(inspector::activity);
  }
}
