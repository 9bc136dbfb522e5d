package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Theatre.AGENCY;
import static dev.fermata.testkit.rewinds.Theatre.FIRST;
import static dev.fermata.testkit.rewinds.Theatre.GATE;
import static dev.fermata.testkit.rewinds.Theatre.HOUR;
import static dev.fermata.testkit.rewinds.Theatre.LIST;
import static dev.fermata.testkit.rewinds.Theatre.PAY;
import static dev.fermata.testkit.rewinds.Theatre.QUOTE;
import static dev.fermata.testkit.rewinds.Theatre.REMIND;
import static dev.fermata.testkit.rewinds.Theatre.SEATS;
import static dev.fermata.testkit.rewinds.Theatre.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.rewinds.Theatre.Ask;
import dev.fermata.testkit.rewinds.Theatre.Item;
import dev.fermata.testkit.rewinds.Theatre.Show;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rewind changes only what depends on the match that turned false. */
@ParameterizedClass(name = "with checkpoints: {0}")
@ValueSource(booleans = {false, true})
class RewindsTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final TestCluster cluster;
  private final Stub<Ask, Ask> bank;
  private final Stub<Ask, Ask> shop;
  private final Stub<Ask, Ask> gate;
  private int answers;

  RewindsTest(boolean checkpoints) {
    cluster =
        checkpoints
            ? TestCluster.resumingAtEveryWait(Theatre.class)
            : TestCluster.of(Theatre.class);
    bank = cluster.stub(PAY, Ask.class).answer(ask -> ask);
    shop = cluster.stub(QUOTE, Ask.class).answer(_ -> new Ask("#" + ++answers));
    gate = cluster.stub(GATE, Ask.class);
  }

  @Test
  void oneMoreForkBeforeAPaymentDoesNotRepeatIt() {
    list(2, 4);
    var run = rewound("quotesThenPays", "", () -> list(1));

    assertThat(run.result(String.class)).isEqualTo(bank.requests().getFirst().text());
    assertThat(bank.requests()).hasSize(1);
    assertThat(shop.requests()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"forkEach", "loop"})
  void itemsThatMoveInAListKeepTheirTimeAndChance(String variant) {
    list(2, 3, 5, 6);
    Runnable change =
        () -> {
          list(1, 4);
          cluster.take(LIST, new Item(5), 1);
        };
    rewound("paysEach", variant, change).result(String.class);

    assertThat(bank.requests())
        .extracting(ask -> ask.text().split(" ")[0])
        .containsExactlyInAnyOrder("1", "2", "3", "4", "5", "6");
  }

  @Test
  void aBranchThatIsGivenWhatHasChangedKeepsItsTimeAndChance() {
    cluster.put(SEATS, new Item(1));
    rewound("capturesTheSeat", "", this::swapSeat).result(String.class);

    assertThat(bank.requests()).hasSize(5);
  }

  @Test
  void branchesThatAskTheSameStayApartAndKeepTheirOwnAnswers() {
    list(2, 3);
    rewound("numbersEach", "", () -> list(1)).result(String.class);

    assertThat(shop.keys()).hasSize(3).doesNotHaveDuplicates();
    assertThat(bank.requests()).hasSize(3).last().isEqualTo(new Ask("1#3"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"paysElsewhere", "drawsMore"})
  void anotherWayToTheSamePaymentDoesNotRepeatIt(String type) {
    cluster.put(SEATS, new Item(1));
    rewound(type, "", this::swapSeat).result(String.class);

    assertThat(bank.requests()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"afterANewCall", "forAnotherTuple", "atAnotherLine", "forAnotherItem"})
  void aNewWaitTakesItsWholeTime(String variant) {
    cluster.put(SEATS, new Item(1));
    rewound("waits", variant, this::swapSeat);

    cluster.skip(HOUR.minus(MINUTE.multipliedBy(5)));
    assertThat(bank.requests()).containsExactly(new Ask("seat 1"));
    cluster.skip(MINUTE.multipliedBy(10));
    assertThat(bank.requests()).containsExactly(new Ask("seat 1"), new Ask("seat 2"));
  }

  @Test
  void theSameSleepIsNotSleptTwice() {
    cluster.put(SEATS, new Item(1));
    rewound("waits", "same", this::swapSeat);

    assertThat(bank.requests()).containsExactly(new Ask("seat 1"), new Ask("seat 2"));
  }

  @Test
  void aTimeoutThatWasCancelledStartsAfresh() {
    var run = cluster.start("waitsForASeat", new Show(""));
    cluster.skip(MINUTE);
    cluster.put(SEATS, new Item(1));
    var held = gate.next();
    cluster.skip(HOUR);
    cluster.take(SEATS, new Item(1), 1);
    held.answer(new Ask(""));
    cluster.skip(MINUTE);
    cluster.put(SEATS, new Item(2));

    assertThat(run.result(String.class)).isEqualTo("seat 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"silent", "announced", "refused"})
  void aCancelledKeyedCallIsSentAgainUnderItsKeyUnlessItsServiceKnows(String variant) {
    var agency = cluster.stub(AGENCY, Ask.class);
    var run = cluster.start("seatOrAgency", new Show(variant));
    var first = agency.next();
    cluster.skip(MINUTE);
    cluster.put(SEATS, new Item(1));
    var held = gate.next();
    if (variant.equals("refused")) {
      assertThat(first.answer(new Ask("too late"))).isFalse();
    }
    cluster.take(SEATS, new Item(1), 1);
    held.answer(new Ask(""));
    cluster.skip(MINUTE);
    assertThat(agency.requests()).hasSize(2);
    cluster.failOver();
    agency.next().answer(new Ask("found"));

    assertThat(run.result(String.class)).isEqualTo("found");
    assertThat(agency.keys().stream().distinct()).hasSize(variant.equals("silent") ? 1 : 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"second", "timer"})
  void aTakeThatLostARaceLosesItAgain(String winner) {
    cluster.put(SEATS, new Item(1));
    var run = cluster.start("races", new Show(""));
    cluster.skip(MINUTE);
    if (winner.equals("second")) {
      cluster.put(SECOND, new Item(0));
    }
    var held = gate.next();
    cluster.put(FIRST, new Item(0));
    swapSeat();
    held.answer(new Ask(""));

    assertThat(run.result(String.class)).isEqualTo(winner);
    assertThat(bank.requests()).containsExactly(new Ask(winner));
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "take"})
  void aTimerThatHasWonWinsAgainThoughItStartsAgain(String rival) {
    var agency = cluster.stub(AGENCY, Ask.class);
    cluster.put(SEATS, new Item(1));
    Runnable change =
        () -> {
          swapSeat();
          agency.answer(ask -> ask);
          cluster.put(FIRST, new Item(0));
        };

    assertThat(rewound("racesAfterACall", rival, change).result(String.class)).isEqualTo("timer");
    assertThat(bank.requests()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"sleep", "call", "take", "child", "helper", "against a take", "its parent"})
  void aWinnerThatMustFirstMakeANewCallWinsAgain(String variant) {
    var reminders = cluster.stub(REMIND, Ask.class);
    var run = rewoundRace(variant, reminders);
    reminders.next().answer(new Ask(""));

    assertThat(run.result(String.class)).isEqualTo("winner");
    assertThat(bank.requests()).containsExactly(new Ask("winner"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "take"})
  void aWinnerThatReadsALotWinsAgain(String rival) {
    var agency = cluster.stub(AGENCY, Ask.class);
    cluster.put(SEATS, new Item(1));
    Runnable change =
        () -> {
          swapSeat();
          agency.answer(ask -> ask);
          cluster.put(FIRST, new Item(0));
        };

    assertThat(rewound("racesAReader", rival, change).result(String.class)).isEqualTo("winner");
    assertThat(agency.requests()).hasSizeLessThan(2);
  }

  @Test
  void aRaceIsOpenAgainIfTheCallThatWonItHasChanged() {
    var run = rewoundRace("nothing", cluster.stub(REMIND, Ask.class));

    assertThat(run.result(String.class)).isEqualTo("loser");
  }

  @Test
  void aLoserGoesOnIfItsWinnerFails() {
    var reminders = cluster.stub(REMIND, Ask.class);
    var run = rewoundRace("sleep", reminders);
    reminders.next().fail(400);

    assertThat(run.result(String.class)).isEqualTo("loser");
  }

  @ParameterizedTest
  @ValueSource(strings = {"long", "deep", "text", "bits", "entry", "joiner", "exception"})
  void itemsThatDifferOnlyFarInsideAreToldApart(String variant) {
    list(2, 3);
    var run = rewound("sleepsForPaddedItems", variant, () -> list(1));
    assertThat(bank.requests()).hasSize(2);

    run.result(String.class);
    assertThat(bank.requests()).hasSize(3);
  }

  @Test
  void aNewBranchLeavesAnAnswerToTheBranchThatHadIt() {
    list(2, 3);
    rewound("announcesThenNumbers", "", () -> list(1)).result(String.class);

    assertThat(bank.requests()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"maps", "equalHashes", "groups", "uris", "currencies", "optionals"})
  void itemsOfOtherShapesAreKnownToo(String variant) {
    list(2, 3);
    rewound("paysOddItems", variant, () -> list(1)).result(String.class);

    assertThat(bank.requests()).hasSize(3);
  }

  @Test
  void branchesThatWereCutOffAreKnownAfterAMigration() {
    var agency = cluster.stub(AGENCY, Ask.class);
    list(2, 3);
    var run = cluster.start("asksThenPaysEach", new Show(""));
    agency.next().answer(new Ask(""));
    var held = gate.next();
    list(1);
    held.answer(new Ask(""));
    var second = agency.next();
    cluster.redeploy(Theatre.class, Extra.class);
    run.migrate();
    second.answer(new Ask(""));

    run.result(String.class);
    assertThat(bank.requests()).hasSize(3);
  }

  /** Changes the space while the workflow waits at its gate, and lets it find that out. */
  private Run rewound(String type, String variant, Runnable change) {
    var run = cluster.start(type, new Show(variant));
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

  /** Returns while the winner's new reminder is open, and the loser could end at once. */
  private Run rewoundRace(String variant, Stub<Ask, Ask> reminders) {
    var agency = cluster.stub(AGENCY, Ask.class);
    cluster.put(SEATS, new Item(1));
    cluster.put(SECOND, new Item(0));
    var type = variant.equals("its parent") ? "racesItsOwnFork" : "racesABusyWinner";
    var run = cluster.start(type, new Show(variant));
    for (int i = variant.equals("call") ? 2 : 1; i > 0; i--) {
      reminders.next().answer(new Ask(""));
    }
    var held = gate.next();
    swapSeat();
    agency.answer(ask -> ask);
    cluster.put(FIRST, new Item(0));
    held.answer(new Ask(""));
    cluster.skip(MINUTE);
    cluster.failOver();
    cluster.skip(MINUTE);
    return run;
  }

  private void swapSeat() {
    cluster.put(SEATS, new Item(2));
    cluster.take(SEATS, new Item(1), 1);
  }

  private void list(int... numbers) {
    for (int number : numbers) {
      cluster.put(LIST, new Item(number));
    }
  }
}
