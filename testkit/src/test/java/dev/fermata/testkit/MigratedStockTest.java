package dev.fermata.testkit;

import static dev.fermata.testkit.Stock.REVIEW;
import static dev.fermata.testkit.Stock.UNITS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.migration.Migrator;
import dev.fermata.testkit.Stock.Unit;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** New code inherits nothing from the old that it would not have had itself. */
class MigratedStockTest {
  private final TestCluster cluster = TestCluster.of(OldStock.class);
  private final Stub<Unit, Unit> boss = cluster.stub(REVIEW, Unit.class);

  @Test
  void aReportThatHasMadeACallKeepsNoCountOfAChangedRecord() {
    cluster.put(UNITS, new Unit(-1));
    cluster.put(UNITS, new Unit(2));
    var run = cluster.start("report", new Unit(0));
    var review = boss.next();
    cluster.redeploy(NewStock.class);

    assertThatThrownBy(run::migrate).hasMessageContaining("the count may be wrong");
    run.migrate(new Migrator.Options(false, true));
    review.answer(new Unit(0));
    assertThat(run.paused().getDetail()).contains("the answer to boss/review");
    run.waive();
    assertThat(run.result(Long.class)).isOne();
    assertThat(boss.requests()).hasSize(1);
  }

  @Test
  void aNewSleepDoesNotGetATimerThatARewindHasCutOff() {
    cluster.put(UNITS, new Unit(1));
    var run = cluster.start("rest", new Unit(0));
    cluster.skip(Duration.ofMinutes(1));
    cluster.take(UNITS, new Unit(1), 1);
    cluster.put(UNITS, new Unit(2));
    cluster.skip(Duration.ofHours(2));
    cluster.redeploy(NewStock.class);
    run.migrate();

    cluster.skip(Duration.ofMinutes(59));
    assertThat(run.isRunning()).isTrue();
    assertThat(run.committed().status().getRewinds()).isPositive();
  }
}
