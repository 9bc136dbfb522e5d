package dev.fermata.testkit.triggers;

import static dev.fermata.testkit.triggers.Chores.CHORES;
import static dev.fermata.testkit.triggers.Chores.LAPSED;
import static dev.fermata.testkit.triggers.Chores.OFFERS;
import static dev.fermata.testkit.triggers.Chores.RAN;
import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.api.Channels;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.triggers.Chores.Chore;
import dev.fermata.testkit.triggers.Chores.Offer;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Triggers through the test kit, whose skipped time must make none of them late. */
class KitTriggersTest {
  private final TestCluster cluster = TestCluster.resumingAtEveryWait(Chores.class);

  @Test
  void aNightlyScheduleRunsOnTimeForAYear() {
    var nightly = cluster.schedule("nightly", "chore", "30 2 * * *", new Chore("sweep", 1));
    cluster.skip(Duration.ofDays(365));

    assertThat(nightly.committed()).isEqualTo(365);
    assertThat(times())
        .hasSize(365)
        .allSatisfy(at -> isJustAfter(at, at.truncatedTo(DAYS).plus(Duration.ofMinutes(150))));
  }

  @Test
  void aScheduleTakesItsOptionsAndSkipsWhatOverlaps() {
    var spec =
        Map.of(
            "kind", "schedule",
            "type", "chore",
            "cron", "0 9 * * *",
            "zone", "Asia/Tokyo",
            "input", new Chore("long", 30));
    var daily = cluster.defineTrigger("daily", spec);
    cluster.skip(Duration.ofHours(100));

    assertThat(daily.skipped()).isEqualTo(2);
    assertThat(times())
        .isNotEmpty()
        .allMatch(at -> at.atZone(ZoneId.of("Asia/Tokyo")).getHour() == 9);
  }

  @Test
  void aPausedScheduleDropsItsTimesAndADeletedOneIsGone() {
    var hourly = cluster.schedule("hourly", "chore", "30 * * * *", new Chore("tick", 0));
    cluster.skip(Duration.ofHours(3));
    hourly.pause();
    cluster.skip(Duration.ofDays(30));
    hourly.resume();
    cluster.failOver();
    cluster.skip(Duration.ofHours(2));
    hourly.delete();
    cluster.skip(Duration.ofDays(1));

    assertThat(times()).hasSize(5);
    assertThatThrownBy(hourly::committed).hasMessageContaining("has been deleted");
  }

  @Test
  void aConsumerServesATupleAsSoonAsAWorkflowHasPutIt() {
    var consumer = cluster.consume("doer", "chore", CHORES);
    var began = cluster.now();
    var _ = cluster.start("postpone", new Chore("dishes", 2_000));
    cluster.skip(Duration.ofDays(365));

    assertThat(consumer.committed()).isOne();
    assertThat(cluster.count(CHORES.at("later"))).isZero();
    isJustAfter(times().getFirst(), began.plus(Duration.ofHours(2_000)));
  }

  @Test
  void aConsumerRetriesAfterItsBackoffAndThenGivesUp() {
    var consumer = cluster.consume("doer", "chore", CHORES);
    var chore = new Chore("poison", 1_000);
    cluster.put(CHORES.at("a"), chore);
    cluster.skip(Duration.ofHours(1));
    assertThat(consumer.running()).singleElement().matches(run -> run.isRunning());

    cluster.skip(Duration.ofHours(4_999).plusMinutes(1));

    assertThat(consumer.failed()).isEqualTo(5);
    assertThat(consumer.removed()).isOne();
    assertThat(consumer.lastError()).get().asString().contains("inedible");
    assertThat(cluster.readAll(Channels.named("chores.dead", Chore.class).at("a")))
        .singleElement()
        .matches(it -> it.tuple().equals(chore));
  }

  @Test
  void aTupleStaysUntilItsTimeAndNoLonger() {
    var expiry = cluster.expire("old", OFFERS, "until");
    cluster.put(OFFERS.at("ann"), new Offer("a", cluster.now().plus(Duration.ofDays(90))));

    cluster.skip(Duration.ofDays(90).minusSeconds(1));
    assertThat(cluster.count(OFFERS.at("ann"))).isOne();
    cluster.skip(Duration.ofSeconds(3));
    assertThat(cluster.count(OFFERS.at("ann"))).isZero();
    assertThat(expiry.removed()).isOne();
  }

  @Test
  void anExpiryFeedsAConsumerOnTimeInANamespace() {
    cluster.in("sales");
    var spec =
        Map.of(
            "kind", "expiry",
            "channel", "offers",
            "field", "until",
            "after", "PT1H",
            "moveTo", "lapsed");
    var _ = cluster.defineTrigger("old", spec);
    var _ = cluster.consume("mourner", "mourn", LAPSED);
    var ends = List.of(20, 200, 201).stream().map(days -> cluster.now().plus(days, DAYS)).toList();
    ends.forEach(end -> cluster.put(OFFERS.at("ann"), new Offer("offer", end)));
    cluster.skip(Duration.ofDays(365));

    assertThat(times()).hasSize(3);
    for (int i = 0; i < 3; i++) {
      isJustAfter(times().get(i), ends.get(i).plus(Duration.ofHours(1)));
    }
  }

  @Test
  void aBadDefinitionFailsTheTestWithItsReason() {
    assertThatThrownBy(() -> cluster.schedule("s", "chore", "soon", new Chore("a", 0)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("'cron' must have five fields");
    assertThatThrownBy(() -> cluster.consume("c", "unknown", CHORES))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("unknown");
  }

  @Test
  void aWaitThatNeverEndsFailsBesideABusySchedule() {
    var _ = cluster.schedule("busy", "postpone", "* * * * * *", new Chore("tick", 0));

    assertThatThrownBy(cluster.start("hang", new Chore("nobody", 0))::committed)
        .hasMessageContaining("triggers have kept the cluster busy");
  }

  private List<Instant> times() {
    return cluster.readAll(RAN).stream().map(it -> it.tuple().at()).sorted().toList();
  }

  /** An expiry and a consumer each look once a second. */
  private static void isJustAfter(Instant actual, Instant due) {
    assertThat(actual).isBetween(due, due.plusMillis(2_500));
  }
}
