package dev.fermata.testkit.reports;

import static dev.fermata.testkit.reports.Sales.REVIEW;
import static dev.fermata.testkit.reports.Sales.SALES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.testkit.Change;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.reports.Sales.Sale;
import dev.fermata.testkit.reports.Sales.Shops;
import dev.fermata.testkit.reports.Sales.Total;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadOnlyWorkflowsTest {
  private static final Shops SHOPS = new Shops("north", "south");

  private TestCluster cluster = TestCluster.of(Sales.class);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReportKeepsItsSnapshotThroughCommitsHoursAndFailovers(boolean fromCheckpoints) {
    cluster = fromCheckpoints ? TestCluster.resumingAtEveryWait(Sales.class) : cluster;
    var boss = cluster.stub(REVIEW, Total.class);
    cluster.put(SALES.at("north"), new Sale(5), 2);
    IntStream.rangeClosed(1, 600).forEach(n -> cluster.put(SALES.at("south"), new Sale(n)));

    var report = cluster.start("report", SHOPS);
    var review = boss.next();
    var later = cluster.start("file", new Total(1, 1)).ending().getPosition();
    for (int hour = 1; hour <= 3; hour++) {
      cluster.put(SALES.at("north"), new Sale(7));
      cluster.put(SALES.at("south"), new Sale(1_000 + hour));
      cluster.take(SALES.at("south"), new Sale(hour), 1);
      cluster.skip(Duration.ofHours(1));
      cluster.failOver();
    }
    review.answer(review.request());

    assertThat(report.result(Total.class)).isEqualTo(new Total(10 + 600 * 601 / 2, 602));
    assertThat(SerialOrder.isBefore(report.ending().getPosition(), later)).isTrue();
    assertThat(report.status().getRewinds()).isZero();
    assertThat(boss.requests()).containsExactly(new Total(10, 2));
  }

  @Test
  void theFirstReadMayWaitForTheSnapshot() {
    cluster.stub(REVIEW, Total.class);
    var report = cluster.start("afterClosing", SHOPS);
    cluster.skip(Duration.ofSeconds(1));
    cluster.put(SALES.at("north"), new Sale(5));
    cluster.put(SALES.at("closed"), new Sale(0));

    assertThat(report.result(Total.class)).isEqualTo(new Total(5, 1));
  }

  @Test
  void aLookAfterTheRetentionAborts() {
    var boss = cluster.stub(REVIEW, Total.class);
    var report = cluster.start("report", SHOPS);
    var review = boss.next();
    for (int i = 0; i < 3; i++) {
      cluster.put(SALES.at("south"), new Sale(1));
      cluster.skip(Duration.ofHours(25));
    }
    review.answer(review.request());

    assertThat(report.abortReason()).isEqualTo("snapshot-too-old");
  }

  @ParameterizedTest
  @CsvSource({
    "put,   failed,   cannot put a tuple on 'sales'",
    "take,  failed,   cannot take a tuple from 'sales'",
    "read,  deadlock, a tuple that its snapshot lacks",
    "timed, none,     ''",
  })
  void whatASnapshotCannotDoIsExplained(String misuse, String reason, String detail) {
    cluster.stub(REVIEW, Total.class);
    var run = cluster.start("misuse", new Shops(misuse, "empty"));
    cluster.skip(Duration.ofSeconds(1));
    cluster.put(SALES.at("empty"), new Sale(2));

    assertThat(run.abortReason()).isEqualTo(reason);
    assertThat(run.ending().getDetail()).contains(detail);
    assertThat(cluster.changes(SALES)).hasSize(1);
  }

  @Test
  void itMayUsePrivateChannelsAndStartAWorkflowThatWrites() {
    cluster.stub(REVIEW, Total.class);
    cluster.put(SALES.at("north"), new Sale(5), 2);
    cluster.start("delegate", SHOPS).committed();
    cluster.skip(Duration.ofSeconds(1));

    assertThat(cluster.changes(SALES))
        .extracting(Change::key, Change::tuple, Change::count)
        .containsExactly(tuple("north", new Sale(5), 2L), tuple("filed", new Sale(10), 1L));
  }

  @Test
  void aMigrationKeepsTheSnapshotThatAServiceHasSeen() {
    var boss = cluster.stub(REVIEW, Total.class);
    cluster.put(SALES.at("north"), new Sale(5));
    var report = cluster.start("report", SHOPS);
    var review = boss.next();
    cluster.put(SALES.at("north"), new Sale(7));
    cluster.redeploy(Sales.class, Extra.class);
    report.migrate();
    review.answer(review.request());

    assertThat(report.result(Total.class)).isEqualTo(new Total(5, 1));
  }

  @Test
  void aMigrationCannotChangeWhetherItIsReadOnly() {
    var boss = cluster.stub(REVIEW, Total.class);
    var report = cluster.start("report", SHOPS);
    boss.next();
    cluster.redeploy(WritableSales.class);

    assertThatThrownBy(report::migrate).hasMessageContaining("no longer read-only");
  }
}
