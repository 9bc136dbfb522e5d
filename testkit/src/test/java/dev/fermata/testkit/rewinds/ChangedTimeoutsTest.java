package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Outcomes.assertConflict;
import static dev.fermata.testkit.rewinds.Patience.LIMIT;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.rewinds.Patience.Ask;
import dev.fermata.testkit.rewinds.Patience.Limit;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A call whose timeout a rewind has changed gets all of the new one. No deed is repeated for that.
 */
@ParameterizedClass(name = "with checkpoints and failovers: {0}")
@ValueSource(booleans = {false, true})
class ChangedTimeoutsTest {
  private static final Ask YES = new Ask("yes");

  private final boolean rough;
  private final TestCluster cluster;
  private final Stub<Ask, Ask> shop;
  private final Stub<Ask, Ask> gate;
  private final Stub<Ask, Ask> rival;
  private int limit;

  ChangedTimeoutsTest(boolean rough) {
    this.rough = rough;
    cluster =
        rough ? TestCluster.resumingAtEveryWait(Patience.class) : TestCluster.of(Patience.class);
    shop = cluster.stub(Patience.ASK, Ask.class);
    gate = cluster.stub(Patience.GATE, Ask.class);
    rival = cluster.stub(Patience.OFFER, Ask.class);
    cluster.stub(Patience.TELL, Ask.class).answer(ask -> ask);
  }

  @ParameterizedTest
  @CsvSource({"20, 60, 70", "60, 20, 30", "0, 20, 30"})
  void anOpenCallGetsTheWholeOfItsNewTimeout(int before, int after, int endsAt) {
    var run = rewoundAfterTenMinutes(before, after);
    skip(endsAt - 11);
    assertThat(run.isRunning()).isTrue();
    skip(2);

    assertThat(run.isRunning()).isFalse();
    assertThat(run.result(String.class)).isEqualTo("TIMED_OUT");
    assertThat(shop.requests()).hasSize(1);
  }

  @Test
  void anOpenCallCanLoseItsTimeout() {
    var run = rewoundAfterTenMinutes(20, 0);
    skip(600);
    shop.next().answer(YES);

    Outcomes.waiveTheSeal(run);
    assertThat(run.result(String.class)).isEqualTo("yes");
  }

  @ParameterizedTest
  @CsvSource({"keyed, 60, 1", "keyed, 0, 1", "once question, 60, 2", "once question, 0, 2"})
  void aCallThatTimedOutTooSoonIsSentAgainIfThatIsSafe(String way, int after, int keys) {
    var run = start("asks", way, 5);
    var _ = shop.next();
    setLimit(after);
    skip(50);

    assertThat(shop.next().answer(YES)).isTrue();
    if (way.equals("keyed")) {
      Outcomes.waiveTheSeal(run);
    }
    assertThat(run.result(String.class)).isEqualTo("yes");
    assertThat(shop.keys().stream().distinct()).hasSize(keys);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 0})
  void aOnceDeedThatTimedOutTooSoonIsLost(int after) {
    var run = start("asks", "once", 5);
    setLimit(after);

    assertThat(run.result(String.class)).isEqualTo("LOST");
    assertThat(shop.requests()).hasSize(1);
  }

  @Test
  void withoutAReplyItTimesOutAfterEachLongerTimeout() {
    var run = start("asks", "keyed", 5);
    setLimit(20);
    skip(10);
    setLimit(60);
    skip(74);
    assertThat(run.isRunning()).isTrue();
    skip(2);

    assertThat(run.isRunning()).isFalse();
    assertThat(run.result(String.class)).isEqualTo("TIMED_OUT");
  }

  @Test
  void aCallThatIsWantedAgainStillWaitsOutItsRetryAfter() {
    shop.failWith(429, Map.of("Retry-After", "600"), "", 1).answer(_ -> YES);
    var run = start("asks", "keyed", 1);
    setLimit(60);
    skip(2);
    skip(7);
    assertThat(shop.keys()).hasSize(1);
    skip(2);

    assertThat(run.isRunning()).isFalse();
    assertThat(run.result(String.class)).isEqualTo("yes");
  }

  @Test
  void aKeyedCallThatWasNotAcceptedIsSentAgainUnderItsKey() {
    shop.failWith(503, Map.of("Retry-After", "3000"), "", 1).answer(_ -> YES);
    var run = start("asks", "keyed", 1);
    setLimit(60);

    assertThat(run.result(String.class)).isEqualTo("yes");
    assertThat(shop.keys()).hasSize(2).containsOnly(shop.keys().getFirst());
  }

  @ParameterizedTest
  @ValueSource(strings = {"once announced", "keyed announced", "once refused", "keyed refused"})
  void aCallWhoseServiceKnowsOfItsTimeoutIsLost(String way) {
    var run = start("races", way, 5);
    var held = shop.next();
    var signature = gate.next();
    if (way.endsWith("refused")) {
      assertThat(held.answer(YES)).isFalse();
    }
    setLimit(60);
    gate.answer(ask -> ask);
    signature.answer(YES);
    skip(1);
    assertThat(held.answer(YES)).isFalse();

    assertConflict(run, "TIMED_OUT");
    assertThat(gate.requests()).hasSize(1);

    run.waive();
    assertThat(run.result(String.class)).isEqualTo("LOST");
    assertThat(shop.requests()).hasSize(1);
  }

  @Test
  void aTimeoutThatIsNowShorterStillWinsItsRace() {
    var run = offeredAfterTheTimeout(4);

    assertThat(run.result(String.class)).isEqualTo("TIMED_OUT");
    assertThat(gate.requests()).hasSize(1);
    assertThat(shop.requests()).hasSize(1);
  }

  @Test
  void oneThatIsNowLongerLosesItWhichIsAConflict() {
    assertConflict(offeredAfterTheTimeout(6), "TIMED_OUT");

    assertThat(gate.requests()).hasSize(1);
    assertThat(shop.keys().stream().distinct()).hasSize(1);
  }

  private Run offeredAfterTheTimeout(int after) {
    var run = start("races", "keyed", 5);
    var signature = gate.next();
    skip(10);
    rival.next().answer(YES);
    setLimit(after);
    signature.answer(YES);
    skip(1);
    assertThat(run.status().getRewinds()).isPositive();
    return run;
  }

  private Run rewoundAfterTenMinutes(int before, int after) {
    var run = start("asksMeanwhile", "once", before);
    var first = gate.next();
    skip(10);
    setLimit(after);
    gate.answer(ask -> ask);
    first.answer(YES);
    skip(0);
    assertThat(run.status().getRewinds()).isPositive();
    return run;
  }

  private Run start(String type, String way, int minutes) {
    limit = minutes;
    cluster.put(LIMIT, new Limit(minutes));
    var run = cluster.start(type, new Ask(way));
    skip(0);
    return run;
  }

  private void setLimit(int minutes) {
    cluster.put(LIMIT, new Limit(minutes));
    cluster.take(LIMIT, new Limit(limit), 1);
    limit = minutes;
  }

  private void skip(int minutes) {
    cluster.skip(ofMinutes(minutes).plusSeconds(1));
    if (rough) {
      cluster.failOver();
    }
  }
}
