package dev.fermata.testkit.labels;

import static dev.fermata.testkit.labels.Requisitions.APPROVE;
import static dev.fermata.testkit.labels.Requisitions.TEXTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.labels.Requisitions.Order;
import dev.fermata.testkit.labels.Requisitions.Step;
import dev.fermata.testkit.labels.Requisitions.Text;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class LabelsTest {
  private final TestCluster cluster;
  private final Stub<Text, Text> office;

  LabelsTest(boolean fromCheckpoints) {
    cluster =
        fromCheckpoints
            ? TestCluster.resumingAtEveryWait(Requisitions.class)
            : TestCluster.of(Requisitions.class);
    office = cluster.stub(APPROVE, Text.class);
  }

  private Run order(String... approvers) {
    return cluster.start("order", new Order("b3", List.of(approvers)));
  }

  @Test
  void aLabelGoesWithItsBranchAndTheRootsStayWithTheOutcome() {
    var run = order("eve", "dana");
    assertThat(run.progress(Step.class)).isEqualTo(new Step(1));
    assertThat(run.labels()).containsEntry("approver", List.of("dana", "eve"));
    assertThat(cluster.labelled("approver", "dana")).containsExactly(run.id());

    cluster.failOver();
    office.next().answer(new Text("yes"));
    assertThat(run.progress(Step.class)).isEqualTo(new Step(2));
    assertThat(run.labels()).isEqualTo(Map.of("buyer", List.of("b3"), "stage", List.of("signal")));
    assertThat(cluster.labelled("approver", "dana")).isEmpty();
    assertThat(cluster.labelled("approver", "eve")).isEmpty();

    cluster.put(TEXTS.at("signal"), new Text("go"));
    assertThat(run.committed().labels()).isEqualTo(Map.of("buyer", List.of("b3")));
    assertThatThrownBy(() -> run.progress(Step.class)).hasMessageContaining("has ended");
  }

  @Test
  void aCancelRunsNoCodeAndStillEmptiesTheInbox() {
    var run = order("dana");
    cluster.skip(Duration.ofHours(1));

    run.cancel();

    assertThat(cluster.labelled("approver", "dana")).isEmpty();
    assertThat(run.labels()).containsOnlyKeys("buyer", "stage");
  }

  @Test
  void aReportIsSavedAtOnceThoughNothingElseIsNew() {
    var run = cluster.start("count", new Order("", List.of()));

    office.next().answer(new Text("yes"));

    assertThat(run.progress(Step.class)).isEqualTo(new Step(1));
  }

  @Test
  void afterARewindTheLabelsAreTheNewRunsEvenIfItHasNone() {
    cluster.put(TEXTS.at("supplier"), new Text("s1"));
    var run = cluster.start("source", new Text(""));
    assertThat(cluster.labelled("supplier", "s1")).containsExactly(run.id());

    replaceSupplier("s1", "s2");
    assertThat(run.labels()).isEqualTo(Map.of("supplier", List.of("s2")));
    assertThat(cluster.labelled("supplier", "s1")).isEmpty();

    cluster.skip(Duration.ofHours(1)); // Its worker forgets it.
    replaceSupplier("s2", "");
    assertThat(run.labels()).isEmpty();
  }

  private void replaceSupplier(String old, String next) {
    cluster.put(TEXTS.at("supplier"), new Text(next));
    cluster.take(TEXTS.at("supplier"), new Text(old), 1);
    cluster.skip(Duration.ofSeconds(5));
  }

  @Test
  void aMigrationAddsAndRemovesReportsAndRepeatsNoCall() {
    var run = order("dana");
    var approval = office.next();

    cluster.redeploy(SilentRequisitions.class);
    run.migrate();
    assertThat(run.labels()).isEmpty();

    cluster.redeploy(Requisitions.class);
    run.migrate();
    assertThat(cluster.labelled("approver", "dana")).containsExactly(run.id());
    assertThat(run.status().getResumes()).isZero();

    approval.answer(new Text("yes"));
    cluster.put(TEXTS.at("signal"), new Text("go"));
    run.committed().recording().replaysWith(SilentRequisitions.class);
    assertThat(office.keys()).hasSize(1);
  }

  @Test
  void anInboxHasEachOfItsWorkflowsOnceAcrossPages() {
    var danas = new ArrayList<String>();
    for (int i = 0; i < 130; i++) {
      danas.add(order("dana", "eve").id());
      var _ = order("dan");
    }

    assertThat(cluster.labelled("approver", "dana")).containsExactlyInAnyOrderElementsOf(danas);
  }

  @Test
  void eachLimitIsNamedWhenItIsPassed() {
    var numbers = IntStream.range(0, 65).mapToObj(Integer::toString).toList();
    assertThat(tag("n", numbers.subList(0, 64)).committed().labels().get("n")).hasSize(64);
    assertThat(tag("n", numbers).ending().getDetail()).contains("Requisitions.java", "64 labels");
    assertThat(tag("n", List.of("é".repeat(129))).ending().getDetail())
        .contains("value may have 256 bytes");
    assertThat(tag("n".repeat(65), List.of("")).ending().getDetail())
        .contains("name may have 64 bytes");
    assertThat(tag("a=b", List.of("")).ending().getDetail()).contains("without '='");
    assertThat(cluster.start("say", new Text("x".repeat(4_096))).ending().getDetail())
        .contains("4096 bytes of progress");
  }

  private Run tag(String name, List<String> values) {
    return cluster.start("tag", new Order(name, values));
  }
}
