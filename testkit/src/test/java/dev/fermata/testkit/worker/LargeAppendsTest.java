package dev.fermata.testkit.worker;

import static dev.fermata.testkit.worker.Heavyweights.FILE;
import static dev.fermata.testkit.worker.Heavyweights.GATE;
import static dev.fermata.testkit.worker.Heavyweights.PAGES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.worker.Heavyweights.None;
import dev.fermata.testkit.worker.Heavyweights.Page;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A workflow within its limits commits, however much of that falls into one step. */
class LargeAppendsTest {
  private static final None NONE = new None();

  private final TestCluster cluster = TestCluster.of(Heavyweights.class);
  private final Stub<Page, None> docs = cluster.stub(FILE, Page.class);

  private void putPages(int count) {
    IntStream.range(0, count).forEach(n -> cluster.put(PAGES, Heavyweights.page(n)));
  }

  private void failOverAndOpenTheGate() {
    cluster.skip(Duration.ofSeconds(1));
    cluster.failOver();
    cluster.put(GATE, NONE);
  }

  @Test
  void openRequestsAndACheckpoint() {
    docs.answer(_ -> NONE);
    var run = cluster.start("callsWithACheckpointDue", NONE);
    failOverAndOpenTheGate();

    assertThat(run.result(Integer.class)).isEqualTo(8);
    assertThat(docs.requests()).hasSize(8);
  }

  @Test
  void aMatchAndItsClaims() {
    putPages(8);
    var run = cluster.start("readsAndWaits", NONE);
    failOverAndOpenTheGate();

    assertThat(run.result(Integer.class)).isEqualTo(8);
  }

  @Test
  void aMatchAndACommitWithLaterCallsAndAResult() {
    docs.answer(_ -> NONE);
    putPages(8);

    cluster.start("readsAndCommits", NONE).committed().delivered();
    assertThat(docs.requests()).hasSize(4);
  }

  @Test
  void matchesThatFetchMoreInAllThanOneMay() {
    putPages(1);

    assertThat(cluster.start("rereads", NONE).result(Integer.class)).isEqualTo(40);
  }

  @Test
  void blockedMatchesThatFetchMoreInAllThanOneMay() {
    putPages(1);

    assertThat(cluster.start("rewaits", NONE).result(Integer.class)).isEqualTo(40);
  }

  @Test
  void oneMatchThatIsLargerThanAnAppend() {
    putPages(40);
    var run = cluster.start("report", NONE);
    var call = docs.next();
    assertThat(call.request().number()).isEqualTo(40);
    cluster.failOver();
    call.answer(NONE);
    cluster.skip(Duration.ofSeconds(1));

    assertThat(run.ending().getResult().toStringUtf8()).isEqualTo("40");
  }
}
