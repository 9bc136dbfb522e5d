package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Outcomes.assertConflict;
import static dev.fermata.testkit.rewinds.Outcomes.assertWaits;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a rewind, a workflow makes all its earlier deeds again, or sends no new one. */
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
  void itemsThatMoveInAListAreNotPaidAgain(String variant) {
    list(2, 3, 5, 6);
    rewound("paysEach", variant, () -> list(1, 4)).committed();

    assertThat(bank.requests())
        .extracting(Ask::text)
        .containsExactlyInAnyOrder("1", "2", "3", "4", "5", "6");
  }

  @ParameterizedTest
  @ValueSource(strings = {"forkEach", "loop"})
  void anItemThatWasPaidAndIsGoneKeepsNewOnesFromBeingPaid(String variant) {
    list(2, 3, 5, 6);
    Runnable change =
        () -> {
          list(1, 4);
          cluster.take(LIST, new Item(5), 1);
        };
    var run = rewound("paysEach", variant, change);

    assertConflict(run, "bank/pay {\"text\":\"5\"}");
    run.resume();
    assertConflict(run, "bank/pay {\"text\":\"5\"}");
    assertThat(bank.requests()).hasSize(4);

    run.waive();
    run.committed();
    assertThat(bank.requests()).hasSize(6).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "quotesThenPays, '', 1",
    "paysEach, forkEach, 2",
    "paysEach, loop, 2",
    "paysOddItems, maps, 2",
    "capturesTheSeat, '', 5",
    "drawsMore, '', 1"
  })
  void aPaymentThatHoldsATimeFromAfterTheMatchIsAConflict(String type, String way, int payments) {
    list(2, 3);
    cluster.put(SEATS, new Item(1));
    Runnable change =
        () -> {
          list(1);
          swapSeat();
        };
    var run =
        rewound(cluster.start(Theatre.STAMPED, type, "{\"variant\": \"" + way + "\"}"), change);

    assertConflict(run, "bank/pay");
    assertThat(bank.requests()).hasSize(payments);
  }

  @Test
  void aBranchThatIsGivenWhatHasChangedDoesNotPayAgain() {
    cluster.put(SEATS, new Item(1));
    rewound("capturesTheSeat", "", this::swapSeat).result(String.class);

    assertThat(bank.requests()).hasSize(5);
  }

  @Test
  void branchesThatAskTheSameStayApartAndKeepTheirOwnAnswers() {
    list(2, 3);
    rewound("numbersEach", "", () -> list(4)).committed();

    assertThat(shop.keys()).hasSize(3).doesNotHaveDuplicates();
    assertThat(bank.requests()).hasSize(3).last().isEqualTo(new Ask("4#3"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"numbersEach", "announcesThenNumbers"})
  void ifTheyMoveAndSoSwapTheirAnswersThatIsAConflict(String type) {
    list(2, 3);

    assertConflict(rewound(type, "", () -> list(1)), "bank/pay");
    assertThat(bank.requests()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"paysElsewhere", "drawsMore"})
  void anotherWayToTheSamePaymentDoesNotRepeatIt(String type) {
    cluster.put(SEATS, new Item(1));
    rewound(type, "", this::swapSeat).result(String.class);

    assertThat(bank.requests()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"afterANewCall", "forAnotherTuple", "atAnotherLine", "forAnotherItem", "same"})
  void aWaitAfterAChangedMatchTakesItsWholeTime(String variant) {
    cluster.put(SEATS, new Item(1));
    var run = rewound("waits", variant, this::swapSeat);

    cluster.skip(HOUR.minus(MINUTE.multipliedBy(5)));
    assertWaits(run);
    cluster.skip(MINUTE.multipliedBy(10));
    assertThat(run.status().hasPaused()).isTrue();
    assertConflict(run, "seat 1");
    assertThat(bank.requests()).containsExactly(new Ask("seat 1"));

    run.waive();
    if (variant.equals("forAnotherTuple")) {
      Outcomes.waiveTheSeal(run);
    }
    cluster.skip(MINUTE);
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
  @CsvSource({"silent, 1", "silent question, 1", "announced question, 2", "refused question, 2"})
  void aCancelledKeyedCallIsSentAgainUnderItsKeyUnlessItsServiceKnows(String variant, int keys) {
    var agency = cluster.stub(AGENCY, Ask.class);
    var run = wantedAgain(variant, agency);

    assertThat(agency.requests()).hasSize(2);
    cluster.failOver();
    agency.next().answer(new Ask("found"));

    if (variant.equals("silent")) {
      Outcomes.waiveTheSeal(run);
    }
    assertThat(run.result(String.class)).isEqualTo("found");
    assertThat(agency.keys().stream().distinct()).hasSize(keys);
  }

  @ParameterizedTest
  @ValueSource(strings = {"announced", "refused"})
  void aCancelledDeedWhoseServiceKnowsIsLost(String variant) {
    var agency = cluster.stub(AGENCY, Ask.class);
    var run = wantedAgain(variant, agency);
    cluster.put(SEATS, new Item(2));

    assertThat(run.result(String.class)).isEqualTo("seat 2");
    assertThat(agency.requests()).hasSize(1);
  }

  /** A seat beats the agency, and is then taken by a rival. */
  private Run wantedAgain(String variant, Stub<Ask, Ask> agency) {
    var run = cluster.start("seatOrAgency", new Show(variant));
    var first = agency.next();
    cluster.skip(MINUTE);
    cluster.put(SEATS, new Item(1));
    var held = gate.next();
    if (variant.startsWith("refused")) {
      assertThat(first.answer(new Ask("too late"))).isFalse();
    }
    cluster.take(SEATS, new Item(1), 1);
    held.answer(new Ask(""));
    cluster.skip(MINUTE);
    return run;
  }

  @ParameterizedTest
  @ValueSource(strings = {"second", "timer"})
  void aTakeThatLostARaceIsNeverAnnouncedToo(String winner) {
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

    if (winner.equals("second")) {
      assertThat(run.result(String.class)).isEqualTo(winner);
    } else {
      Outcomes.waiveTheSeal(run);
      assertConflict(run, "timer"); // The timer runs again, and the late tuple is there at once.
    }
    assertThat(bank.requests()).containsExactly(new Ask(winner));
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "take"})
  void aTimerThatHadWonDoesNotLoseAfterAChangedCall(String rival) {
    var agency = cluster.stub(AGENCY, Ask.class);
    cluster.put(SEATS, new Item(1));
    Runnable change =
        () -> {
          swapSeat();
          agency.answer(ask -> ask);
          cluster.put(FIRST, new Item(0));
        };

    var run = rewound("racesAfterACall", rival, change);
    if (rival.equals("call")) {
      assertThat(run.result(String.class)).isEqualTo("timer");
    } else {
      Outcomes.assertDoubtsAReply(run); // The tuple may be the reply to either quote.
    }
    assertThat(bank.requests()).containsExactly(new Ask("timer"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nothing",
        "sleep",
        "call",
        "take",
        "child",
        "helper",
        "against a take",
        "its parent"
      })
  void soIsAWinnerThatLosesSinceItMustFirstMakeANewCall(String variant) {
    var reminders = cluster.stub(REMIND, Ask.class);
    var run = rewoundRace(variant, reminders);
    if (variant.equals("its parent")) {
      reminders.next().answer(new Ask(""));
    } else if (variant.equals("against a take")) {
      Outcomes.assertDoubtsAReply(run);
      run.waive();
    }

    assertConflict(run, "winner");
    assertThat(bank.requests()).containsExactly(new Ask("winner"));

    run.waive();
    if (variant.equals("take")) {
      Outcomes.waiveTheSeal(run);
    }
    assertThat(run.result(String.class)).isEqualTo("loser");
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "take"})
  void aWinnerThatReadsALotStaysTheOnlyOneThatIsAnnounced(String rival) {
    var agency = cluster.stub(AGENCY, Ask.class);
    cluster.put(SEATS, new Item(1));
    Runnable change =
        () -> {
          swapSeat();
          agency.answer(ask -> ask);
          cluster.put(FIRST, new Item(0));
        };

    var run = rewound("racesAReader", rival, change);

    if (rival.equals("call")) {
      assertThat(run.result(String.class)).isEqualTo("winner");
    } else {
      Outcomes.assertDoubtsAReply(
          run); // The tuple came after the payment, and may be a reply to it.
    }
    assertThat(bank.requests()).containsExactly(new Ask("winner"));
    assertThat(agency.keys().stream().distinct()).hasSizeLessThan(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"maps", "equalHashes", "groups", "uris", "currencies", "optionals"})
  void itemsOfAnyShapeAreNotPaidAgain(String variant) {
    list(2, 3);
    rewound("paysOddItems", variant, () -> list(1)).result(String.class);

    assertThat(bank.requests()).hasSize(3);
  }

  @Test
  void deedsThatWereCutOffAreKnownAfterAMigration() {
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
    return rewound(cluster.start(type, new Show(variant)), change);
  }

  private Run rewound(Run run, Runnable change) {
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
