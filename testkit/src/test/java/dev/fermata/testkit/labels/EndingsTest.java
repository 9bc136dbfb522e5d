package dev.fermata.testkit.labels;

import static dev.fermata.testkit.labels.Endings.TEXTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.api.Operation;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.labels.Endings.Child;
import dev.fermata.testkit.labels.Endings.Text;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What follows an ending: its notice, and children under given ids. */
class EndingsTest {
  record Ended(
      String id,
      String type,
      String state,
      String position,
      Text result,
      String reason,
      String detail,
      Map<String, List<String>> labels) {}

  private static final Operation<Ended, Text> ENDED = Operation.of("office", "ended", Text.class);
  private static final Duration A_WHILE = Duration.ofMinutes(1);

  private final TestCluster cluster = TestCluster.of(Endings.class);
  private final Stub<Ended, Text> office =
      cluster.stub(ENDED, Ended.class).answer(_ -> new Text(""));

  private Ended theNotice() {
    cluster.skip(A_WHILE);
    assertThat(office.requests()).hasSize(1);
    return office.requests().getFirst();
  }

  @Test
  void aCommitIsToldWithItsResultAndLabels() {
    var run = cluster.start("end", new Text("well")).delivered();

    var notice = theNotice();
    assertThat(notice.position()).isNotEmpty();
    assertThat(notice)
        .isEqualTo(
            new Ended(
                run.id(),
                "end",
                "committed",
                notice.position(),
                new Text("well"),
                null,
                null,
                Map.of("buyer", List.of("b\"3"))));
  }

  @Test
  void anAbortIsToldWhateverItsReasonHolds() {
    cluster.start("end", new Text("abort"));

    assertThat(theNotice())
        .extracting(Ended::state, Ended::reason)
        .containsExactly("aborted", "half ?");
  }

  @Test
  void aRefusedNoticeShowsAsFailedAndIsSentUntilItIsAccepted() {
    office.failWith(401, 20);
    var run = cluster.start("end", new Text("well"));
    cluster.skip(Duration.ofSeconds(10));
    assertThat(run.status().getAfterCommit().getFailed()).isEqualTo(1);

    cluster.failOver();
    cluster.skip(Duration.ofHours(1));

    assertThat(office.keys()).hasSize(21).containsOnly(office.keys().getFirst());
    assertThat(run.status().hasAfterCommit()).isFalse();
  }

  @Test
  void aFailureIsTold() {
    cluster.start("end", new Text("throw"));

    assertThat(theNotice().detail()).contains("broken");
  }

  @Test
  void aCancelIsToldUnderOneKeyThroughRepeatsAndFailovers() {
    office.failWith(503, 12);
    var run = cluster.start("end", new Text("wait"));
    run.cancel();
    assertThat(run.status().getAfterCommit().getPending()).isEqualTo(1);

    cluster.failOver();
    run.cancel();
    cluster.skip(Duration.ofHours(1));

    assertThat(office.requests())
        .hasSizeGreaterThan(12)
        .allMatch(it -> it.reason().equals("cancelled"));
    assertThat(Set.copyOf(office.keys())).hasSize(1);
    assertThat(run.status().hasAfterCommit()).isFalse();
  }

  @Test
  void aMigrationBringsTheNewProgramsChoice() {
    var untold = cluster.start("end", new Text("wait"));
    cluster.redeploy(UntoldEndings.class);
    untold.migrate();
    var told = cluster.start("end", new Text("wait"));
    cluster.redeploy(Endings.class);
    told.migrate();

    untold.cancel();
    told.cancel();

    assertThat(theNotice().id()).isEqualTo(told.id());
  }

  @Test
  void anOnEndWithoutAServiceIsRefused() {
    assertThatThrownBy(() -> TestCluster.of(MisspeltEndings.class))
        .hasMessageContaining("onEnd must be a service");
  }

  @Test
  void parentsThatAskForTheSameChildShareIt() {
    for (int i = 0; i < 3; i++) {
      cluster.start("beget", new Child("ship-17", "well"));
    }

    assertThat(theNotice().id()).isEqualTo("ship-17");
    assertThat(cluster.count(TEXTS.at("done"))).isEqualTo(1);
    assertThat(cluster.paused()).isEmpty();
  }

  @Test
  void aChildWhoseIdIsTakenIsNeitherLostNorRunUnasked() {
    cluster.start("beget", new Child("ship-17", "first"));
    cluster.skip(A_WHILE);
    var parent = cluster.start("beget", new Child("ship-17", "second")).committed();
    cluster.failOver();
    cluster.skip(A_WHILE);

    assertThat(cluster.count(TEXTS.at("done"))).isEqualTo(1);
    assertThat(cluster.paused()).hasSize(1);
    var child = cluster.find(cluster.paused().getFirst());
    assertThat(child.paused().getReason()).isEqualTo("id-taken");
    assertThat(child.paused().getDetail()).contains(parent.id(), "ship-17");

    child.resume();
    assertThat(child.result(Text.class)).isEqualTo(new Text("second"));
  }

  @Test
  void aMigrationDoesNotDecideThatAChildWhoseIdIsTakenMayRun() {
    cluster.start("beget", new Child("ship-17", "first"));
    cluster.skip(A_WHILE);
    cluster.start("beget", new Child("ship-17", "second"));
    cluster.skip(A_WHILE);
    var child = cluster.find(cluster.paused().getFirst());

    cluster.redeploy(UntoldEndings.class);
    child.migrate();
    cluster.skip(A_WHILE);

    assertThat(child.status().getPaused().getReason()).isEqualTo("id-taken");
  }

  @Test
  void anIdThatNoChildCanHaveIsRefused() {
    assertThat(cluster.start("beget", new Child("a\nb", "")).ending().getDetail())
        .contains("no control characters");
    assertThat(cluster.start("me", "beget", "{\"id\":\"me\",\"text\":\"\"}").ending().getDetail())
        .contains("its parent's id");
  }
}
