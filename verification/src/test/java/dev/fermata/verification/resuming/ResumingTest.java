package dev.fermata.verification.resuming;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An accepted program gives Java's result wherever it is resumed, after a bounded replay. */
class ResumingTest {
  @Test
  void aProgramEndsAlikeWhetherOrNotItIsResumed() {
    var calm = TestCluster.of(Resumed.class);
    var resumed = TestCluster.resumingAtEveryWait(Resumed.class);
    var different =
        Stream.of("tieInATreeSet", "sortedSingleton", "constantOfTheJdk", "enumSetChangedInItsLoop")
            .filter(type -> !result(calm, type).equals(result(resumed, type)))
            .toList();
    assertThat(different).as("programs that end differently").isEmpty();

    // This gets no checkpoint, which the test kit reports.
    assertThatThrownBy(() -> result(resumed, "fieldOfAnException"))
        .hasMessageContaining("cannot be checkpointed");
  }

  @Test
  void workflowsShareNoStateThroughTheRecordsOfTheApi() throws Program.Refused {
    assertThatThrownBy(() -> TestCluster.of(Leaky.class))
        .hasMessageContaining("the constant SHARED holds a int[]");

    var jar = Program.pack(List.of(Leaky.class));
    var cluster = new SoloCluster(1, 1, Shard.Settings.DEFAULT, _ -> (_, _) -> {});
    assertThatThrownBy(
            () ->
                cluster.<Admin.Deployed>done(
                    then -> cluster.lane().admin().deploy(jar, Map.of(), then)))
        .hasMessageContaining("SHARED");
    assertThat(Program.load(jar).types()).as("once deployed, it still loads").contains("count");
  }

  @Test
  void workflowsShareNoStateThroughAnOverrideThatIsGivenATable() throws Program.Refused {
    assertThatThrownBy(() -> TestCluster.of(Grabbing.class))
        .hasMessageContaining("the constant TABLE holds a java.util.ArrayList");
    assertThat(Program.load(Program.pack(List.of(Grabbing.class))).types()).contains("count");
  }

  @Test
  void aMethodThatIsOnlyNamedLikeSuchAnOverrideIsAccepted() {
    assertThat(TestCluster.of(Packing.class).start("pack", new Packing.None()).resultJson())
        .isEqualTo("[\"tea\",\"bag\"]");
  }

  @Test
  void textThatLooksLikeAnIdentityHashIsKept() {
    var run = TestCluster.of(Histories.class).start("label", new Histories.Size(120));
    assertThat(run.result(String.class)).isEqualTo("[B@120]");
  }

  @Test
  void aLongHistoryIsNotReplayedFromItsStartWhateverTheWorkflowHolds() {
    var cluster = withHistories();
    var client = cluster.lane().clientService();
    cluster.<Status>done(then -> client.transact("there", note("there"), then));
    var input = ByteString.copyFromUtf8("{\"size\":40000}");
    cluster.<Status>done(then -> client.start("long", "gather", input, "", then));
    cluster.scheduler().runFor(120_000);
    cluster.failOver();
    cluster.<Status>done(then -> client.transact("go", note("go"), then));

    Status status = cluster.done(then -> client.status("long", 60_000, then));
    assertThat(status.getEnding().getCommitted()).isTrue();
    assertThat(status.getMostReplayed())
        .as("events that one resumption replayed")
        .isLessThanOrEqualTo(10_000);
  }

  @Test
  void aWorkflowThatCannotBeSavedIsPausedBeforeItsReplayGrowsLong() {
    var cluster = withHistories();
    var client = cluster.lane().clientService();
    cluster.<Status>done(then -> client.transact("there", note("there"), then));
    for (int size : List.of(8_000, 40_000)) {
      var input = ByteString.copyFromUtf8("{\"size\":%d}".formatted(size));
      cluster.<Status>done(then -> client.start("w" + size, "hide", input, "", then));
    }
    cluster.scheduler().runFor(120_000);

    Status within = cluster.done(then -> client.status("w8000", 0, then));
    assertThat(within.getEnding().getCommitted()).isTrue();
    Status paused = cluster.done(then -> client.status("w40000", 0, then));
    assertThat(paused.getPaused().getReason()).isEqualTo("unsavable");
    assertThat(paused.getPaused().getDetail()).contains("Histories.java");
    assertThat(paused.getEvents()).isBetween(9_000L, 10_000L);

    var mended = Program.pack(List.of(Mended.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(mended, Map.of(), then));
    var options = new Migrator.Options(false, false);
    cluster.<List<MigrationResult>>done(
        then -> cluster.lane().migrator().migrate(List.of("w40000"), options, then));
    Status migrated = cluster.done(then -> client.status("w40000", 60_000, then));
    assertThat(migrated.getEnding().getResult().toStringUtf8()).isEqualTo("3");
  }

  @Test
  void aRestoredExceptionKeepsItsSuppressionDisabled() {
    var run = TestCluster.resumingAtEveryWait(Holders.class).start("suppress", new Holders.None());

    assertThat(run.result(Integer.class)).as("suppressed exceptions").isZero();
  }

  @Test
  void whatIsInsideAConstantOfTheApiKeepsItsIdentity() {
    var run = TestCluster.resumingAtEveryWait(Holders.class).start("compare", new Holders.None());

    assertThat(run.resultJson()).isEqualTo("[true,true,true]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hoard", "hoardNoise"})
  void aLongHistoryIsNotReplayedFromItsStartHoweverMuchTheWorkflowHolds(String type) {
    var cluster = running(type);
    cluster.failOver();
    cluster.scheduler().runFor(120_000);

    Status status = cluster.done(then -> cluster.lane().clientService().status("w", 0, then));
    assertThat(status.getEnding().getCommitted()).isTrue();
    assertThat(status.getResumes()).isPositive();
    assertThat(status.getEnding().getResult().toStringUtf8()).isNotEqualTo("-1");
    assertThat(status.getMostReplayed())
        .as("events that one resumption replayed")
        .isLessThanOrEqualTo(10_000);
  }

  @Test
  void aMigrationKeepsACheckpointThatNeedsPieces() {
    var cluster = running("hoardNoise");
    var jar = Program.pack(List.of(Holders.class, Resumed.None.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
    var options = new Migrator.Options(false, false);
    cluster.<List<MigrationResult>>done(
        then -> cluster.lane().migrator().migrate(List.of("w"), options, then));
    cluster.scheduler().runFor(120_000);

    Status status = cluster.done(then -> cluster.lane().clientService().status("w", 0, then));
    assertThat(status.getEnding().getCommitted()).isTrue();
    assertThat(status.getMostReplayed())
        .as("events that one resumption replayed")
        .isLessThanOrEqualTo(10_000);
  }

  @Test
  void aWorkflowThatIsResumedBetweenThosePiecesLosesNothing() {
    var cluster = running("hoardNoise");
    var client = cluster.lane().clientService();
    var jar = Program.pack(List.of(Holders.class, Resumed.None.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
    cluster.lane().migrator().migrate(List.of("w"), new Migrator.Options(false, false), _ -> {});
    Status status = Status.getDefaultInstance();
    for (int polls = 0; polls < 10_000 && !status.hasPaused(); polls++) {
      status = cluster.done(then -> client.status("w", 0, then));
    }
    assertThat(status.getPaused().getReason()).isEqualTo("migrating");

    cluster.<Status>done(then -> client.resume("w", then));
    cluster.failOver();
    cluster.scheduler().runFor(120_000);

    status = cluster.done(then -> client.status("w", 0, then));
    assertThat(status.getEnding().getResult().toStringUtf8()).isEqualTo("1400000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"report", "tangle", "hoardMore"})
  void anyWorkflowWithoutCheckpointsIsPausedAndGoesOnWhenItIsResumed(String type) {
    var cluster = running(type);
    var client = cluster.lane().clientService();

    Status paused = cluster.done(then -> client.status("w", 0, then));
    assertThat(paused.getPaused().getReason()).isEqualTo("unsavable");
    assertThat(paused.getEvents()).isBetween(9_000L, 10_000L);

    cluster.failOver();
    cluster.<Status>done(then -> client.resume("w", then));
    Status resumed = cluster.done(then -> client.status("w", 60_000, then));
    assertThat(resumed.getEnding().getCommitted()).isTrue();
  }

  @Test
  @KnownBug(number = 1125, failsWith = "unsavable")
  void aWorkflowThatHoldsOver64MebibytesEndsUnaided() {
    var cluster = running("hoardMore");

    Status status = cluster.done(then -> cluster.lane().clientService().status("w", 0, then));
    assertThat(status.getPaused().getReason()).as("why it is paused").isEmpty();
  }

  private static SoloCluster running(String type) {
    var cluster = new SoloCluster(1, 1, Shard.Settings.DEFAULT, _ -> (_, _) -> {});
    var jar = Program.pack(List.of(Holders.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
    var input = ByteString.copyFromUtf8("{}");
    cluster.<Status>done(then -> cluster.lane().clientService().start("w", type, input, "", then));
    cluster.scheduler().runFor(10_000);
    return cluster;
  }

  private static String result(TestCluster cluster, String type) {
    return cluster.start(type, new Resumed.None()).resultJson();
  }

  private static SoloCluster withHistories() {
    var cluster = new SoloCluster(1, 1, Shard.Settings.DEFAULT, _ -> (_, _) -> {});
    var jar = Program.pack(List.of(Histories.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
    return cluster;
  }

  private static ByteString note(String key) {
    return ByteString.copyFromUtf8(
        "{\"put\":[{\"channel\":\"notes\",\"key\":\"%s\",\"tuple\":{}}]}".formatted(key));
  }
}
