package dev.fermata.testkit.rules;

import static dev.fermata.testkit.rules.Shop.APPROVALS;
import static dev.fermata.testkit.rules.Shop.LAMPS;
import static dev.fermata.testkit.rules.Shop.PRICE;
import static dev.fermata.testkit.rules.Shop.UNIT;
import static dev.fermata.testkit.rules.Shop.YES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Workers;
import dev.fermata.testkit.rules.Reruns.Offer;
import dev.fermata.testkit.rules.Reruns.State;
import dev.fermata.testkit.rules.Shop.Price;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What follows a retried match gets nothing that an earlier run knew of the time. */
@ParameterizedClass
@EnumSource(Workers.class)
class FreshTimesTest extends OnEachWorker {
  FreshTimesTest(Workers workers) {
    super(workers, Reruns.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"asking", "sleeping"})
  void aRerunThatHasWaitedForAnEqualTupleGoesOnFromWhenThatCame(String how) {
    cluster.put(LAMPS, UNIT);
    var run = start("backOrder", how);
    var quote = quotes.next();
    if (how.equals("sleeping")) {
      quote.answer(YES);
      pass(5);
      cluster.take(LAMPS, UNIT, 1);
    } else {
      cluster.take(LAMPS, UNIT, 1);
      quote.answer(YES);
    }
    pass(50);
    long earliest = millis() + (how.equals("sleeping") ? Reruns.GRACE.toMillis() : 0);

    cluster.put(LAMPS, UNIT);

    run.committed();
    assertThat(millis()).isGreaterThanOrEqualTo(earliest);
    assertThat(run.result(Long.class)).isGreaterThanOrEqualTo(earliest);
  }

  @Test
  void aWrongGuessLeavesNoReadingOfTheClockBehind() {
    var run = start("backOrder", "silently");
    pass(10);
    long restockedAt = millis();

    cluster.put(LAMPS, UNIT);

    assertThat(run.result(Long.class)).isGreaterThanOrEqualTo(restockedAt);
  }

  @ParameterizedTest
  @ValueSource(strings = {"any", "down"})
  void aGracePeriodBeginsAgainWhenAnEqualTupleComesBack(String which) {
    cluster.put(Reruns.PUMP, new State("down"));
    var run = start("watch", which);
    replace(Reruns.PUMP, new State("down"), new State("up"));
    pass(25);
    cluster.failOver();
    long downAt = millis();

    replace(Reruns.PUMP, new State("up"), new State("down"));

    assertThat(run.result(String.class)).isEqualTo("down");
    assertThat(millis() - downAt).isGreaterThanOrEqualTo(Reruns.GRACE.toMillis());
  }

  @Test
  void aGrantInARerunIsInForce() {
    cluster.put(LAMPS, UNIT);
    cluster.put(Reruns.FITTERS, UNIT);
    var run = start("fit");
    cluster.take(LAMPS, UNIT, 1);
    quotes.next().answer(YES);
    pass(30);

    cluster.put(LAMPS, UNIT);
    pass(1);

    assertThat(run.labels()).containsKey("fitter");
    assertThat(start("hire").result(Boolean.class)).isFalse();
  }

  @Test
  void soIsAGrantAfterAnOperatorHasRetriedACall() {
    cluster.put(Reruns.FITTERS, UNIT);
    told.answer(it -> it).failWith(503, 2);
    var run = start("notifyAndFit");
    pass(5);
    Workers.pause(run);
    pass(30);

    run.retry(Shop.TELL);

    assertThat(run.labels()).isEqualTo(Map.of("fitter", List.of("GRANTED")));
    assertThat(start("hire").result(Boolean.class)).isFalse();
  }

  @Test
  void aNewTupleIsNotHeldAgainstAnOldClock() {
    var old = new Offer(900, millis());
    cluster.put(Reruns.OFFERS, old);
    var run = start("accept");
    pass(2);
    replace(Reruns.OFFERS, old, new Offer(950, millis()));

    quotes.next().answer(YES);

    assertThat(run.result(Long.class)).isEqualTo(950);
  }

  @Test
  void aRerunThatPollsSeesTheReplyThatComesMeanwhile() {
    cluster.put(PRICE, new Price(900));
    var run = start("poll");
    pass(3);
    replace(PRICE, new Price(900), new Price(950));
    while (run.progress(Price.class).cents() != 950) {
      cluster.skip(Duration.ofMillis(100));
    }

    cluster.put(APPROVALS, YES);

    assertThat(run.paused().getReason()).as("the yes may be for 900").isEqualTo("conflict");
    run.waive();
    assertThat(run.result(String.class)).isEqualTo("approved at 950");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sleep", "timeout"})
  void anAnswerThatMissedAFirmDeadlineIsStillLateInARerun(String how) {
    cluster.put(PRICE, new Price(900));
    var run = start("tender", how);
    var bid = quotes.next();
    replace(PRICE, new Price(900), new Price(950));
    pass(50);
    cluster.failOver();

    bid.answer(YES);

    assertThat(run.result(String.class)).isEqualTo("late");
    assertThat(run.status().getRewinds()).isPositive();
  }
}
