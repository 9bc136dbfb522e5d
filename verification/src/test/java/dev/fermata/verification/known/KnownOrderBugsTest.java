package dev.fermata.verification.known;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.Orders.Order;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The README's known issues about timers and races after a rewind. */
class KnownOrderBugsTest {
  private static final Order SUMMARY = new Order("summary");

  private final TestCluster cluster = TestCluster.of(Orders.class);
  private final Stub<Order, Order> shop = cluster.stub(Orders.ASK, Order.class);
  private final Stub<Order, Order> boss = cluster.stub(Orders.SIGN, Order.class);
  private final Stub<Order, Order> buyer =
      cluster.stub(Orders.TELL, Order.class).answer(order -> order);

  @Test
  void aCallGetsTheLongerTimeoutThatARewindHasGivenIt() {
    var run = cluster.start("askInTime", SUMMARY);
    rewind(
        run,
        () -> {
          cluster.put(Orders.OPEN, new Order("a"));
          cluster.put(Orders.WITHDRAWN, new Order("b"));
        });
    assertThat(buyer.requests()).containsExactly(new Order("PT24H"));
    cluster.skip(ofMinutes(10));

    assertThat(run.isRunning()).as("a call with a timeout of a day still waits").isTrue();
  }

  @Test
  @KnownBug(number = 105, failsWith = "a call with a timeout of a day")
  void soDoesAOnceCallThatItsServiceHadNotAccepted() {
    shop.refuseConnections(1_000);
    var run = cluster.start("askInTime", SUMMARY);
    cluster.skip(ofMinutes(10));
    rewind(
        run,
        () -> {
          cluster.put(Orders.OPEN, new Order("a"));
          cluster.put(Orders.WITHDRAWN, new Order("b"));
        });

    assertThat(run.isRunning()).as("a call with a timeout of a day still waits").isTrue();
  }

  @Test
  void anItemThatReplacesAnotherInALoopTakesItsWholeSleep() {
    cluster.put(Orders.OPEN, new Order("old"));
    var run = cluster.start("sleepForEach", SUMMARY);
    rewind(
        run,
        () -> {
          cluster.take(Orders.OPEN, new Order("old"), 1);
          cluster.put(Orders.OPEN, new Order("new"));
        });

    assertThat(buyer.requests())
        .as("orders whose hour has passed")
        .containsExactly(new Order("old"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"here", "in a fork"})
  @KnownBug(number = 106, failsWith = "orders whose hour has passed")
  void soDoesOneInALoopThatCounts(String where) {
    cluster.put(Orders.OPEN, new Order("old"));
    var run = cluster.start("sleepByIndex", new Order(where));
    rewind(
        run,
        () -> {
          cluster.take(Orders.OPEN, new Order("old"), 1);
          cluster.put(Orders.OPEN, new Order("new"));
        });

    assertThat(buyer.requests())
        .as("orders whose hour has passed")
        .containsExactly(new Order("old"));
  }

  @Test
  @KnownBug(number = 107, failsWith = "the winners that were announced")
  void aWatcherThatHadLostToItsParentLosesAgain() {
    var run = cluster.start("shipUnlessWithdrawn", SUMMARY);
    shop.next().answer(SUMMARY);
    rewind(run, () -> cluster.put(Orders.OPEN, new Order("a")));
    cluster.put(Orders.WITHDRAWN, new Order("withdrawn"));
    cluster.skip(ofMinutes(1));

    assertThat(buyer.requests())
        .as("the winners that were announced")
        .containsExactly(new Order("shipped"));
  }

  @Test
  @KnownBug(number = 24, failsWith = "the first answer")
  void aNewBranchThatSleepsFirstGetsTheTimeThatAnExpiredTimerAllowed() {
    var run = cluster.start("askAfterAPause", SUMMARY);
    rewind(run, () -> cluster.put(Orders.OPEN, new Order("a")));

    assertThat(run.result(String.class)).as("the first answer").isEqualTo("a");
  }

  @Test
  @KnownBug(number = 9, failsWith = "the winners that were announced")
  void aTimerThatHadBeatenAnUncancelledMatchWinsAgainAfterANewCall() {
    shop.answer(order -> order);
    var run = cluster.start("checkThenWatch", SUMMARY);
    rewind(
        run,
        () -> {
          cluster.put(Orders.WITHDRAWN, new Order("withdrawn"));
          cluster.put(Orders.OPEN, new Order("a"));
        });

    assertThat(buyer.requests())
        .as("the winners that were announced")
        .containsExactly(new Order("shipped"));
  }

  @Test
  @KnownBug(number = 106, failsWith = "orders whose hour has passed")
  void aNewItemTakesItsWholeSleepWhileAnotherBranchWaits() {
    cluster.put(Orders.OPEN, new Order("old"));
    var run = cluster.start("sleepMeanwhile", SUMMARY);
    cluster.skip(ofMinutes(70));
    rewind(run, this::replaceTheOrder);

    assertThat(buyer.requests())
        .as("orders whose hour has passed")
        .containsExactly(new Order("old"));
  }

  @Test
  @KnownBug(number = 105, failsWith = "an hour after the timeout")
  void aSleepAfterATimeoutThatWasUndoneTakesItsWholeTime() {
    var run = cluster.start("askAndSleep", new Order("after"));
    rewind(run, () -> cluster.put(Orders.OPEN, new Order("a")));
    cluster.skip(ofMinutes(120));

    assertThat(run.isRunning()).as("it sleeps an hour after the timeout").isTrue();
  }

  @Test
  @KnownBug(number = 105, failsWith = "a call with a timeout of four hours")
  void aCallGetsItsLongerTimeoutBesideASleepThatHasEnded() {
    var run = cluster.start("askAndSleep", new Order("beside"));
    rewind(run, () -> cluster.put(Orders.OPEN, new Order("a")));

    assertThat(run.isRunning()).as("a call with a timeout of four hours still waits").isTrue();
  }

  /** Both items have one copy, which is half of their values. So this counts as a changed call. */
  @Test
  @KnownBug(number = 24, failsWith = "the first answer")
  void aNewBranchGetsItsTimeThoughTheOneThatItReplacesWasLate() {
    cluster.put(Orders.OPEN, new Order("old"));
    var run = cluster.start("askAboutEach", SUMMARY);
    answerLate();
    shop.answer(order -> order);
    rewind(run, this::replaceTheOrder);

    assertThat(run.result(String.class)).as("the first answer").isEqualTo("new");
  }

  @Test
  void aSleepAfterANewCallTakesItsWholeTimeBesideASlowCallThatIsNoRival() {
    var run = cluster.start("tellTwice", SUMMARY);
    answerLate();
    rewind(run, () -> cluster.put(Orders.OPEN, new Order("a")));

    assertThat(buyer.requests())
        .as("what the buyer has heard a minute after the new notice")
        .endsWith(new Order("notice of 1"));
  }

  @Test
  void aLoopThatChecksItsAnswersRepeatsNoCallWhenItLosesAnItem() {
    List.of("a", "b", "c").forEach(name -> cluster.put(Orders.OPEN, new Order(name)));
    var run = cluster.start("tellWithCodes", SUMMARY);
    rewind(run, () -> cluster.take(Orders.OPEN, new Order("a"), 1));

    assertThat(buyer.requests()).as("the calls for three orders").hasSize(3);
  }

  @Test
  void norDoesOneThatDrawsForAllItsItemsAhead() {
    List.of("a", "b", "c", "d").forEach(name -> cluster.put(Orders.OPEN, new Order(name)));
    var run = cluster.start("tellWithCodesDrawnAhead", SUMMARY);
    rewind(run, () -> cluster.take(Orders.OPEN, new Order("b"), 1));

    assertThat(buyer.requests()).as("the calls for four orders").hasSize(4);
  }

  private void answerLate() {
    var question = shop.next();
    cluster.skip(ofMinutes(70));
    question.answer(question.request());
  }

  private void replaceTheOrder() {
    cluster.take(Orders.OPEN, new Order("old"), 1);
    cluster.put(Orders.OPEN, new Order("new"));
  }

  /** Changes the space while the workflow waits for its signature, and lets it find that out. */
  private void rewind(Run run, Runnable change) {
    var signature = boss.next();
    change.run();
    signature.answer(SUMMARY);
    cluster.skip(ofMinutes(1));
    assertThat(run.status().getRewinds()).isPositive();
  }
}
