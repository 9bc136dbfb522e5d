package dev.fermata.testkit.triggers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A try of an operator's request arrives after later requests have been confirmed. */
class LateRequestsTest {
  private static final ByteString FIRST = Program.pack(List.of(Jobs.class));
  private static final ByteString SECOND = Program.pack(List.of(Jobs.class, OtherJobs.class));

  private final SoloCluster cluster = new SoloCluster(1, 3, _ -> (_, _) -> {});

  @Test
  void aDeployIsNotRolledBack() {
    var late = stamp();
    assertDone(deploy(FIRST, late));
    assertDone(deploy(FIRST, late));
    assertDone(deploy(SECOND, stamp()));
    var types = cluster.node().view().getTypesMap();
    cluster.failOver();

    assertOvertaken(deploy(FIRST, late));
    assertThat(cluster.node().view().getTypesMap()).isEqualTo(types);
  }

  @Test
  void butDeploysOfOtherTypesDoNotStopIt() {
    var late = stamp();
    assertDone(deploy(Program.pack(List.of(OtherJobs.class)), stamp()));
    assertDone(deploy(FIRST, late));
  }

  @Test
  void aRequestThatChangedNothingStopsAnEarlierOneToo() {
    var late = stamp();
    assertDone(setReadOnly(false, stamp()));
    assertOvertaken(setReadOnly(true, late));

    var node = cluster.node().view().getNodes(0).getId();
    var undo = stamp();
    cluster.<Integer>done(then -> admin().drain(node, false, undo, then));
    assertOvertaken(cluster.<Outcome<Integer>>await(then -> admin().drain(node, true, late, then)));
  }

  @Test
  void aTriggerIsNeitherRevertedNorDeletedNorBroughtBack() {
    var late = stamp();
    assertDone(define("t", "old", late));
    assertDone(define("t", "new", stamp()));
    assertOvertaken(define("t", "old", late));
    assertOvertaken(delete("t", late));
    assertOvertaken(
        cluster.<Outcome<Json>>await(
            then -> cluster.lane().triggers().setPaused("t", true, late, then)));
    assertThat(triggers()).contains("new").doesNotContain("true");

    assertDone(delete("t", stamp()));
    assertOvertaken(define("t", "old", late));
    assertThat(triggers()).doesNotContain("old");
  }

  /** The later request is made at each moment of the earlier one's work. */
  @Test
  void ofTwoRequestsAtOnceTheLaterStands() {
    for (int millis = 0; millis < 40; millis++) {
      var name = "t" + millis;
      var early = stamp();
      var late = stamp();
      cluster.lane().triggers().define(name, expiry("old"), early, _ -> {});
      cluster.scheduler().runFor(millis);
      while (!(delete(name, late) instanceof Outcome.Done)) {
        cluster.scheduler().runFor(1);
      }
      cluster.scheduler().runFor(1_000);
    }
    assertThat(triggers()).doesNotContain("old");
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 600})
  void stampsOfOldNamesAreDroppedAndStillCount(int names) {
    var late = stamp();
    assertDone(delete("t", stamp()));
    IntStream.range(0, names).forEach(i -> assertDone(delete("t" + i, stamp())));

    assertOvertaken(define("t", "old", late));
    assertDone(define("t", "new", stamp()));
  }

  @Test
  void manyTriggersCanBeDefinedAtOnce() {
    var outcomes = new ArrayList<Outcome<Json>>();
    for (var stamp : IntStream.range(0, 50).mapToObj(_ -> stamp()).toList().reversed()) {
      cluster
          .lane()
          .triggers()
          .define("t" + stamp.getPosition().getCounter(), expiry("f"), stamp, outcomes::add);
    }
    cluster.scheduler().runFor(30_000);
    assertThat(outcomes).hasSize(50).allSatisfy(LateRequestsTest::assertDone);
  }

  @Test
  void andWithHardlyMoreWorkOnceOldNamesMustBeDropped() {
    long atFirst = positionsToChangeAtOnce("a");
    IntStream.range(0, 412).forEach(i -> assertDone(delete("old" + i, stamp())));

    assertThat(positionsToChangeAtOnce("b")).isLessThanOrEqualTo(5 * atFirst);
  }

  private long positionsToChangeAtOnce(String prefix) {
    var outcomes = new ArrayList<Outcome<Json>>();
    var stamps = IntStream.range(0, 100).mapToObj(_ -> stamp()).toList();
    for (var stamp : stamps) {
      cluster
          .lane()
          .triggers()
          .delete(prefix + stamp.getPosition().getCounter(), stamp, outcomes::add);
    }
    long before = stamps.getLast().getPosition().getCounter();
    cluster.scheduler().runFor(30_000);
    assertThat(outcomes).hasSize(100).allSatisfy(LateRequestsTest::assertDone);
    return stamp().getPosition().getCounter() - before;
  }

  @Test
  void theRepeatOfADeletionSaysThatItHappened() {
    assertDone(define("t", "old", stamp()));
    var stamp = stamp();
    var first = delete("t", stamp);

    assertThat(delete("t", stamp)).isEqualTo(first);
    assertThat(delete("t", stamp())).isNotEqualTo(first);
  }

  @Test
  void aWorkflowIsNeitherResumedNorMigrated() {
    assertDone(deploy(FIRST, stamp()));
    var input = ByteString.copyFromUtf8("{\"name\":\"j\",\"seconds\":9999}");
    var client = cluster.lane().clientService();
    cluster.<Status>done(then -> client.start("w", "work", input, "", then));
    var late = stamp();
    var pause = stamp();
    cluster.<Status>done(then -> client.intervene(Intervention.pause("w").stamped(pause), then));
    cluster.failOver();

    assertOvertaken(
        cluster.<Outcome<Status>>await(
            then -> client.intervene(Intervention.resume("w").stamped(late), then)));
    var beforeTheDeploy = stamp();
    assertDone(deploy(SECOND, stamp()));
    assertThat(migrate(beforeTheDeploy)).isEqualTo(MigrationResult.Kind.UNKNOWN);
    var beforeThePause = stamp();
    var again = stamp();
    cluster.<Status>done(then -> client.intervene(Intervention.pause("w").stamped(again), then));
    assertThat(migrate(beforeThePause)).isEqualTo(MigrationResult.Kind.UNKNOWN);
    assertThat(cluster.<Status>done(then -> client.status("w", 0, then)).hasPaused()).isTrue();
    assertThat(migrate(stamp())).isEqualTo(MigrationResult.Kind.MIGRATED);
  }

  @Test
  void norIsItPausedAfterALaterMigration() {
    assertDone(deploy(FIRST, stamp()));
    var input = ByteString.copyFromUtf8("{\"name\":\"j\",\"seconds\":9999}");
    var client = cluster.lane().clientService();
    cluster.<Status>done(then -> client.start("w", "work", input, "", then));
    var late = stamp();
    assertDone(deploy(SECOND, stamp()));
    assertThat(migrate(stamp())).isEqualTo(MigrationResult.Kind.MIGRATED);
    cluster.failOver();

    assertOvertaken(
        cluster.<Outcome<Status>>await(
            then -> client.intervene(Intervention.pause("w").stamped(late), then)));
  }

  /** A try that allows repeats stands for one that passes the checks by the time it arrives. */
  @Test
  void norIsItMigratedAfterARefusal() {
    assertDone(deploy(Program.pack(List.of(ShortNap.class)), stamp()));
    var input = ByteString.copyFromUtf8("{}");
    cluster.<Status>done(then -> cluster.lane().clientService().start("w", "nap", input, "", then));
    cluster.scheduler().runFor(1_000);
    assertDone(deploy(Program.pack(List.of(LongNap.class)), stamp()));
    var earlier = stamp();
    var shared = stamp();
    assertThat(migrate(shared)).isEqualTo(MigrationResult.Kind.REFUSED);
    assertThat(migrate(shared)).isEqualTo(MigrationResult.Kind.REFUSED);
    cluster.failOver();

    assertThat(migrate(shared, true)).isEqualTo(MigrationResult.Kind.UNKNOWN);
    assertThat(migrate(earlier, true)).isEqualTo(MigrationResult.Kind.UNKNOWN);
    assertThat(migrate(stamp(), true)).isEqualTo(MigrationResult.Kind.MIGRATED);
  }

  @Test
  void aRequestWithoutAStampMakesOnlyTheFirstChangeOfATypeOrATrigger() {
    assertDone(deploy(FIRST, undated()));
    assertDone(deploy(Program.pack(List.of(OtherJobs.class)), undated()));
    assertDone(deploy(SECOND, stamp()));
    assertOvertaken(deploy(FIRST, undated()));

    assertDone(define("t", "new", undated()));
    assertOvertaken(define("t", "old", undated()));
    assertOvertaken(delete("t", undated()));
    assertThat(triggers()).contains("new");
    assertDone(delete("t", stamp()));
    assertOvertaken(define("t", "old", undated()));
  }

  @Test
  void orOfAWorkflow() {
    assertDone(deploy(FIRST, stamp()));
    var input = ByteString.copyFromUtf8("{\"name\":\"j\",\"seconds\":9999}");
    var client = cluster.lane().clientService();
    cluster.<Status>done(then -> client.start("w", "work", input, "", then));
    var pause = undated();
    cluster.<Status>done(then -> client.intervene(Intervention.pause("w").stamped(pause), then));
    assertDone(deploy(SECOND, stamp()));

    var resume = undated();
    assertOvertaken(
        cluster.<Outcome<Status>>await(
            then -> client.intervene(Intervention.resume("w").stamped(resume), then)));
    assertThat(migrate(undated())).isEqualTo(MigrationResult.Kind.UNKNOWN);
    assertThat(cluster.<Status>done(then -> client.status("w", 0, then)).hasPaused()).isTrue();
  }

  @Test
  void whatItHasChangedIsNotUndoneByAnEarlierRequestWithAStamp() {
    var late = stamp();
    assertDone(setReadOnly(false, undated()));
    assertOvertaken(setReadOnly(true, late));
  }

  @Test
  void aStampFromTheFutureIsRefused() {
    var future = Stamps.at(stamp().getPosition().toBuilder().setTerm(Long.MAX_VALUE).build());
    assertThat(cluster.<Outcome<Stamp>>await(then -> admin().stamp(future, then)))
        .isInstanceOf(Outcome.Refused.class);
  }

  private Admin admin() {
    return cluster.lane().admin();
  }

  private Stamp undated() {
    return cluster.done(then -> admin().stamp(Stamps.NONE, then));
  }

  private Stamp stamp() {
    return cluster.done(then -> admin().newStamp(then));
  }

  private Outcome<Admin.Deployed> deploy(ByteString jar, Stamp stamp) {
    return cluster.await(
        then ->
            admin()
                .deploy(
                    Namespace.DEFAULT, jar, ServiceSettings.of(Map.of()), Set.of(), stamp, then));
  }

  private Outcome<Boolean> setReadOnly(boolean readOnly, Stamp stamp) {
    return cluster.await(then -> admin().setReadOnly(readOnly, stamp, then));
  }

  private MigrationResult.Kind migrate(Stamp stamp) {
    return migrate(stamp, false);
  }

  private MigrationResult.Kind migrate(Stamp stamp, boolean allowRepeats) {
    var options = new Migrator.Options(false, allowRepeats, stamp, List.of(), "");
    List<MigrationResult> results =
        cluster.done(then -> cluster.lane().migrator().migrate(List.of("w"), options, then));
    return results.getFirst().kind();
  }

  private static Json expiry(String field) {
    var spec = "{\"kind\":\"expiry\",\"channel\":\"c\",\"field\":\"%s\"}".formatted(field);
    return Json.parse(ByteString.copyFromUtf8(spec));
  }

  private Outcome<Json> define(String name, String field, Stamp stamp) {
    return cluster.await(
        then -> cluster.lane().triggers().define(name, expiry(field), stamp, then));
  }

  private Outcome<Json> delete(String name, Stamp stamp) {
    return cluster.await(then -> cluster.lane().triggers().delete(name, stamp, then));
  }

  private String triggers() {
    return cluster.<Json>done(cluster.lane().triggers()::list).withScale().toStringUtf8();
  }

  private static void assertDone(Outcome<?> outcome) {
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
  }

  private static void assertOvertaken(Outcome<?> outcome) {
    assertThat(outcome).isEqualTo(Stamps.overtaken());
  }
}
