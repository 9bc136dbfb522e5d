package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Orders.HOUR;
import static dev.fermata.testkit.rewinds.Orders.OPEN;
import static dev.fermata.testkit.rewinds.Outcomes.assertConflict;
import static dev.fermata.testkit.rewinds.Outcomes.assertWaits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.rewinds.Orders.Ask;
import dev.fermata.testkit.rewinds.Orders.Order;
import dev.fermata.testkit.rewinds.Orders.Way;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a rewind keeps of times, timers, random numbers and answers, and what it begins anew. */
@ParameterizedClass(name = "with checkpoints: {0}")
@ValueSource(booleans = {false, true})
class ChangedOrdersTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final TestCluster cluster;
  private final Stub<Ask, Ask> bank;
  private final Stub<Ask, Ask> shop;
  private final Stub<Ask, Ask> gate;

  ChangedOrdersTest(boolean checkpoints) {
    cluster =
        checkpoints ? TestCluster.resumingAtEveryWait(Orders.class) : TestCluster.of(Orders.class);
    bank = cluster.stub(Orders.PAY, Ask.class).answer(ask -> ask);
    shop = cluster.stub(Orders.ASK, Ask.class);
    gate = cluster.stub(Orders.GATE, Ask.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"random", "child"})
  void itemsThatKeepTheirPlacesKeepTheirRandomNumbers(String way) {
    put("a", "b", "c");
    Runnable change =
        () -> {
          take("b", "c");
          cluster.put(OPEN, new Order("b", "checked", "Tuesday", 2));
          cluster.put(OPEN, new Order("c", "held", "Friday", 3));
        };
    rewind(cluster.start("paysWithReferences", new Way(way)), change).committed();

    assertThat(bank.requests()).hasSize(way.equals("child") ? 3 : 1);
  }

  @Test
  void andTheirReadingsOfTheClock() {
    put("a", "b", "c");
    var run = rewind(cluster.start("paysWithReferences", new Way("now")), () -> revise("b"));

    run.committed();
    assertThat(bank.requests()).hasSize(1);
  }

  @Test
  void anItemInThePlaceOfOneThatWasPaidIsAConflict() {
    put("a");
    Runnable change =
        () -> {
          take("a");
          put("b");
        };

    assertConflict(rewind(cluster.start("paysWithReferences", new Way("random")), change), "[a ");
    assertThat(bank.requests()).hasSize(1);
  }

  @Test
  void aLineThatHasNeverRunReadsTheClockAnew() {
    put("a");
    var run = rewind(cluster.start("readsTheClock", new Way("")), () -> take("a"));

    assertThat(run.result(Long.class)).isGreaterThanOrEqualTo(MINUTE.toMillis());
  }

  @ParameterizedTest
  @ValueSource(strings = {"loop", "fork"})
  void aNewItemTakesItsWholeSleep(String way) {
    put("b", "d");
    Runnable change =
        () -> {
          put("a");
          take(way.equals("fork") ? new String[] {"b"} : new String[0]);
        };
    var run = rewind(cluster.start("sleepsAndPays", new Way(way)), change);
    cluster.skip(HOUR.minus(MINUTE.multipliedBy(5)));
    assertWaits(run);

    assertConflict(run, "\"b\"");
    assertThat(bank.requests()).containsExactly(new Ask("b"), new Ask("d"));
  }

  @Test
  void soDoesOneInTheMiddleOfALoopAndSoDoThoseBeforeIt() {
    put("b", "d");
    var run = rewind(cluster.start("sleepsAndPays", new Way("loop")), () -> put("c"));

    cluster.skip(MINUTE.multipliedBy(115));
    assertWaits(run);
    assertConflict(run, "\"d\"");
    assertThat(bank.requests()).hasSize(2);
  }

  @Test
  void oneAtTheEndOfTheLoopIsPaidOnceTheOthersHaveBeenMadeAgain() {
    put("b", "d");
    var run = rewind(cluster.start("sleepsAndPays", new Way("loop")), () -> put("e"));

    cluster.skip(MINUTE.multipliedBy(175));
    assertThat(bank.requests()).hasSize(2);
    run.committed();
    assertThat(bank.requests()).containsExactly(new Ask("b"), new Ask("d"), new Ask("e"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"take", "race"})
  void aNewCallGetsTheTimeThatAnExpiredTimerAllowed(String way) {
    var run = rewind(cluster.start("asksInTime", new Way(way)), () -> put("a"));
    assertThat(shop.requests()).containsExactly(new Ask("a"));
    shop.next().answer(new Ask("found"));

    assertThat(run.result(String.class)).isEqualTo("found");
  }

  @Test
  void anAnswerIsNotKeptForABranchThatWillNotAskAgain() {
    put("b", "c");
    var run = cluster.start("asksInAPool", new Way(""));
    shop.next().answer(new Ask("b"));
    shop.next().answer(new Ask("c"));
    rewind(run, () -> put("a"));

    assertThat(run.isRunning()).isFalse();
    assertThat(run.result(String.class)).isEqualTo("bc");
  }

  @Test
  void aWatcherThatItsParentHadCancelledSeesATupleThatComesAfterTheRewind() {
    put("a");
    var run = rewind(cluster.start("watches", new Way("")), () -> take("a"));
    cluster.put(Orders.WITHDRAWN, new Ask("withdrawn"));
    cluster.skip(Duration.ofSeconds(5));

    assertThat(run.isRunning()).isFalse();
    assertThat(run.abortReason()).isEqualTo("withdrawn");
  }

  @Test
  void oneThatCameBeforeTheRewindMayAbortItButRepeatsNoPayment() {
    put("a");
    Runnable change =
        () -> {
          take("a");
          cluster.put(Orders.WITHDRAWN, new Ask("withdrawn"));
        };
    shop.answer(ask -> ask);
    var ending = rewind(cluster.start("watches", new Way("")), change).ending();

    assertThat(ending.getReason() + ending.getResult().toStringUtf8())
        .isIn("withdrawn", "\"shipped\"");
    assertThat(bank.requests()).containsExactly(new Ask("deposit"), new Ask("fee"));
  }

  @Test
  void aLineThatRunsAgainReadsTheClockAgainHoweverManyOthersCameBetween() {
    var run = cluster.start("readsTheClockInRounds", new Way(""));

    assertThat(run.result(Long.class)).isGreaterThanOrEqualTo(HOUR.toMillis());
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "take", "timeout"})
  void aTimerThatStartsAgainStillBeatsWhatCameAfterIt(String way) {
    put("a");
    gate.answer(ask -> ask);
    var run = cluster.start("fallsBack", new Way(way));
    var slow = way.equals("take") ? null : shop.next();
    var signature = shop.next();
    if (slow == null) {
      cluster.put(Orders.WITHDRAWN, new Ask("slow"));
    } else {
      slow.answer(new Ask("slow"));
    }
    cluster.skip(MINUTE);
    cluster.put(OPEN, new Order("a", "new", "Monday", 2));
    take("a");
    signature.answer(new Ask(""));
    cluster.skip(MINUTE);
    cluster.failOver();

    if (slow == null) {
      assertConflict(run, "fallback"); // Stock keeps no place among the timers.
    } else {
      assertThat(run.result(String.class)).isEqualTo("fallback");
    }
    assertThat(run.status().getRewinds()).isPositive();
    assertThat(bank.requests()).containsExactly(new Ask("fallback"));
  }

  @Test
  void aSleepThatIsInNoRaceMakesNoAnswerMissItsTimeout() {
    put("a");
    var run = cluster.start("remindsOnTheSide", new Way(""));
    for (int seconds : new int[] {3, 2}) {
      var call = shop.next();
      cluster.skip(Duration.ofSeconds(seconds));
      call.answer(call.request());
    }
    rewind(run, () -> revise("a")).committed();

    assertThat(bank.requests()).containsExactly(new Ask("supplier"));
  }

  @Test
  void theShorterSleepWinsAgainAfterEachOfTwoRewinds() {
    put("a", "b");
    var run = cluster.start("racesTwoSleeps", new Way(""));
    rewind(run, () -> revise("a"));
    rewind(run, () -> revise("b"));
    gate.next().answer(new Ask(""));

    assertThat(run.result(String.class)).isEqualTo("a");
    assertThat(bank.requests()).containsExactly(new Ask("a"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancel", "leave"})
  void aNewBranchsDeedWaitsForTheOldOneThatFollowedATimer(String way) {
    var run = cluster.start("auditsOnTheSide", new Way(way));
    var late = shop.next();
    cluster.skip(HOUR.plus(MINUTE));
    if (way.equals("leave")) {
      late.answer(late.request());
    }
    shop.answer(ask -> ask);
    assertThat(rewind(run, () -> put("a")).result(String.class)).isEqualTo("fallback");

    assertThat(bank.requests()).containsExactly(new Ask("fallback"), new Ask("audit"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "in forks"})
  void anApprovalThatCameTooLateShipsNothingThatWasRefunded(String way) {
    cluster.stub(Orders.CHECK, Ask.class).answer(ask -> ask);
    put("a");
    var run = cluster.start("awaitsApproval", new Way(way));
    var late = shop.next();
    cluster.skip(HOUR.plus(MINUTE));
    late.answer(late.request());
    assertThat(rewind(run, () -> put("b")).result(String.class)).isEqualTo("refund");

    assertThat(bank.requests()).containsExactly(new Ask("refund"));
  }

  @Test
  void aNewCallGetsItsTimeThoughTheWorkflowWasLoadedSinceTheRewind() {
    var stock = new Ask("stock");
    cluster.put(Orders.WITHDRAWN, stock);
    Runnable change =
        () -> {
          cluster.take(Orders.WITHDRAWN, stock, 1);
          put("a");
        };
    var run = rewind(cluster.start("waitsAndAsks", new Way("take")), change);
    shop.answer(_ -> new Ask("found"));
    cluster.put(Orders.WITHDRAWN, stock);

    Outcomes.waiveTheSeal(run);
    assertThat(run.result(String.class)).isEqualTo("found");
  }

  @Test
  void aReadingInAPaymentFarAheadIsKept() {
    rewind(cluster.start("paysWithACode", new Way("")), () -> put("a")).committed();

    assertThat(bank.requests()).hasSize(1);
  }

  /** Changes the space while the workflow waits at its gate, and lets it find that out. */
  private Run rewind(Run run, Runnable change) {
    var held = gate.next();
    cluster.skip(MINUTE);
    change.run();
    cluster.failOver();
    held.answer(new Ask(""));
    cluster.skip(MINUTE);
    cluster.failOver();
    assertThat(run.status().getRewinds()).isPositive();
    return run;
  }

  private void put(String... ids) {
    for (var id : ids) {
      cluster.put(OPEN, new Order(id, "new", "Monday", 1));
    }
  }

  private void revise(String id) {
    cluster.put(OPEN, new Order(id, "new", "Monday", 2));
    take(id);
  }

  private void take(String... ids) {
    for (var id : ids) {
      cluster.take(OPEN, new Order(id, "new", "Monday", 1), 1);
    }
  }
}
