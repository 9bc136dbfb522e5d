package dev.fermata.testkit.reservations;

import static dev.fermata.testkit.reservations.BoxOffice.PRICES;
import static dev.fermata.testkit.reservations.BoxOffice.SEATS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.reservations.BoxOffice.Ok;
import dev.fermata.testkit.reservations.BoxOffice.Order;
import dev.fermata.testkit.reservations.BoxOffice.Price;
import dev.fermata.testkit.reservations.BoxOffice.Seat;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "resuming at every wait: {0}")
@ValueSource(booleans = {false, true})
class ReservationsTest {
  record AnySeat(int number) {}

  private static final Seat ONE = new Seat(1);
  private static final Seat TWO = new Seat(2);

  private final TestCluster cluster;
  private final Stub<Seat, Ok> bank;

  ReservationsTest(boolean resuming) {
    cluster =
        resuming
            ? TestCluster.resumingAtEveryWait(BoxOffice.class)
            : TestCluster.of(BoxOffice.class);
    bank = cluster.stub(BoxOffice.PAY, Seat.class);
  }

  @Test
  void readersSeeAllAndRivalsAreRefusedAlsoAfterAFailover() {
    cluster.put(SEATS, ONE, 5);
    cluster.put(PRICES, new Price(1));
    var holder = start("hold", 4, 60);
    cluster.failOver();

    assertThat(cluster.count(SEATS)).isEqualTo(5);
    assertThat(start("count", 5, 0).result(Long.class)).isEqualTo(5);
    assertThat(start("tryGrab", 2, 0).abortReason()).isEqualTo("reserved");
    assertThat(start("hold", 2, 1).abortReason()).isEqualTo("CONTESTED");
    assertThat(start("hold", 6, 1).abortReason()).isEqualTo("TOO_FEW");
    start("grab", 1, 0).committed();
    var chooser = start("grabOrElse", 1, 0);
    assertThat(chooser.isRunning()).isTrue();

    bank.next().answer(new Ok());
    holder.delivered();
    assertThat(cluster.count(SEATS)).isZero();
    chooser.committed();
  }

  @ParameterizedTest
  @ValueSource(strings = {"abort", "put", "time"})
  void aBlockingTakeWaitsUntilACopyIsFree(String freedBy) {
    cluster.put(SEATS, ONE);
    var holder = start("hold", 1, 60);
    var taker = start("grab", 1, 0);
    cluster.failOver();
    cluster.skip(Duration.ofMinutes(50));
    assertThat(taker.status().getAwaitsFreeCopies()).isTrue();

    switch (freedBy) {
      case "abort" -> holder.cancel();
      case "put" -> cluster.put(SEATS, TWO);
      default -> cluster.skip(Duration.ofMinutes(11));
    }
    cluster.skip(Duration.ofSeconds(2));

    assertThat(taker.isRunning()).isFalse();
    assertThat(taker.result(Seat.class)).isEqualTo(freedBy.equals("put") ? TWO : ONE);
  }

  @Test
  void anEarlierTakerGetsAnotherSeatOrWaitsForOne() {
    cluster.put(SEATS, ONE);
    var unlucky = start("grab", 1, 1);
    var lucky = start("grab", 1, 10);
    start("hold", 1, 60);

    cluster.skip(Duration.ofSeconds(58));
    assertThat(unlucky.status().getAwaitsFreeCopies()).isTrue();
    cluster.put(SEATS, TWO, 2);
    cluster.skip(Duration.ofMinutes(10));
    assertThat(lucky.result(Seat.class)).isEqualTo(TWO);
    assertThat(unlucky.result(Seat.class)).isEqualTo(TWO);
  }

  @Test
  void takeAllMustLeaveWhatIsReserved() {
    cluster.put(SEATS, ONE, 5);
    start("hold", 3, 60);

    assertThat(start("recount", 2, 0).abortReason()).isEqualTo("reserved");
    start("recount", 3, 0).committed();
  }

  @Test
  void afterItsTimeItIsAPlainTake() {
    cluster.put(SEATS, ONE);
    var late = start("hold", 1, 10);
    var latePayment = bank.next();
    cluster.skip(Duration.ofSeconds(590));
    assertThat(start("hold", 1, 10).abortReason()).isEqualTo("CONTESTED");
    cluster.skip(Duration.ofSeconds(15));

    var next = start("hold", 1, 10);
    latePayment.answer(new Ok());
    assertThat(late.abortReason()).isEqualTo("CONTESTED");

    cluster.skip(Duration.ofMinutes(11));
    bank.next().answer(new Ok());
    next.committed();
  }

  @Test
  void aCancelADroppedBranchAndACommitThatTakesNothingEachFreeIt() {
    cluster.put(SEATS, ONE);
    var returning = start("holdAndPutBack", 1, 60);
    bank.next().answer(new Ok());
    returning.committed();
    cluster.skip(Duration.ofSeconds(1));
    start("hold", 1, 60).cancel();
    cluster.skip(Duration.ofSeconds(1));
    var ditherer = start("dither", 1, 60);
    cluster.skip(Duration.ofMinutes(2));

    assertThat(bank.requests()).containsExactly(ONE, ONE, ONE);
    assertThat(ditherer.isRunning()).isTrue();
    start("grab", 1, 0).committed();
  }

  @Test
  void aRewindKeepsTheSeatThoughAnOlderOneIsFree() {
    cluster.put(SEATS, ONE);
    cluster.put(SEATS, TWO);
    var first = start("hold", 1, 60);
    var second = start("hold", 1, 60);
    first.cancel();
    cluster.put(PRICES, new Price(1));
    cluster.skip(Duration.ofMinutes(5));

    var _ = bank.next();
    bank.next().answer(new Ok());

    assertThat(second.result(Seat.class)).isEqualTo(TWO);
    assertThat(second.status().getRewinds()).isEqualTo(1);
  }

  @Test
  void aRewindKeepsBothSeatsThoughTheFirstHasMoreCopiesByThen() {
    cluster.put(SEATS, ONE);
    cluster.put(SEATS, TWO);
    var holder = start("hold", 2, 60);
    cluster.put(SEATS, ONE);
    cluster.put(PRICES, new Price(1));

    bank.next().answer(new Ok());

    holder.committed();
    assertThat(cluster.readAll(SEATS)).containsExactly(new Copies<>(ONE, 1));
  }

  @Test
  void aRewoundRunThatWantsMoreGetsItsOwnCopiesToo() {
    cluster.put(SEATS, ONE, 5);
    cluster.put(PRICES, new Price(4));
    var holder = start("holdByPrice", 0, 0);
    cluster.take(PRICES, new Price(4), 1);
    cluster.put(PRICES, new Price(5));

    bank.next().answer(new Ok());

    holder.committed();
    assertThat(cluster.count(SEATS)).isZero();
  }

  @Test
  void aRewoundRunThatFirstTakesMoreKeepsItsCopyUntilTheSameTime() {
    cluster.put(SEATS, ONE, 2);
    var holder = start("holdAfterATake", 1, 60);
    cluster.skip(Duration.ofMinutes(30));
    cluster.put(PRICES, new Price(1));
    bank.next().answer(new Ok());
    cluster.skip(Duration.ofMinutes(29));

    assertThat(holder.status().getRewinds()).isOne();
    assertThat(start("tryGrab", 2, 0).abortReason()).isEqualTo("reserved");
    cluster.skip(Duration.ofMinutes(2));
    start("grab", 2, 0).committed();
  }

  @Test
  void aRewindKeepsASeatThatWasGrantedOnlyAtALaterTry() {
    cluster.put(SEATS, ONE);
    cluster.put(SEATS, TWO);
    var first = start("hold", 1, 60);
    var second = start("hold", 1, 60);
    var patient = start("holdPatiently", 0, 0);
    second.cancel();
    cluster.skip(Duration.ofMinutes(5));
    first.cancel();
    cluster.skip(Duration.ofMinutes(1));
    cluster.put(PRICES, new Price(1));

    var _ = bank.next();
    var _ = bank.next();
    bank.next().answer(new Ok());

    assertThat(patient.result(Seat.class)).isEqualTo(TWO);
    assertThat(patient.status().getRewinds()).isEqualTo(1);
  }

  @Test
  void copiesThatWerePutBackCanBeReservedAgainForLonger() {
    cluster.put(SEATS, ONE, 3);
    var holder = start("holdMore", 2, 60);
    assertThat(holder.isRunning()).isTrue();
    cluster.skip(Duration.ofMinutes(5));

    assertThat(start("tryGrab", 1, 0).abortReason()).isEqualTo("reserved");
    bank.next().answer(new Ok());
    holder.committed();
    assertThat(cluster.count(SEATS)).isZero();
  }

  @Test
  void aRewindKeepsSeatsThoughACancelledBranchReservesAgain() {
    cluster.put(SEATS, ONE, 2);
    var holder = start("holdAfterAWhim", 2, 60);
    cluster.skip(Duration.ofSeconds(90));
    cluster.put(PRICES, new Price(1));
    bank.next().answer(new Ok());
    cluster.skip(Duration.ofSeconds(1));

    assertThat(start("tryGrab", 1, 0).abortReason()).isEqualTo("reserved");
    cluster.skip(Duration.ofMinutes(5));
    holder.committed();
  }

  @Test
  void aCancelledBranchDoesNotTakeOverAnEqualReservationOfAnother() {
    cluster.put(SEATS, ONE);
    var holder = start("holdLongAfterAWhim", 1, 60);
    cluster.skip(Duration.ofMinutes(12));
    cluster.put(PRICES, new Price(1));
    bank.next().answer(new Ok());
    cluster.skip(Duration.ofMinutes(5));

    assertThat(start("tryGrab", 1, 0).abortReason()).isEqualTo("reserved");
    cluster.skip(Duration.ofMinutes(10));
    holder.committed();
  }

  @Test
  void aMigrationKeepsIt() {
    cluster.put(SEATS, ONE);
    var holder = start("hold", 1, 60);
    cluster.redeploy(BoxOffice.class, Cloakroom.class);
    holder.migrate();

    assertThat(start("tryGrab", 1, 0).abortReason()).isEqualTo("reserved");
    bank.next().answer(new Ok());
    holder.committed();
  }

  @Test
  void branchesOfOneWorkflowGetDifferentSeats() {
    IntStream.range(0, 40).forEach(number -> cluster.put(SEATS, new Seat(number)));

    start("holdInBranches", 40, 0).committed();

    assertThat(cluster.count(SEATS)).isZero();
  }

  @Test
  void aSeatThatASiblingHasTakenMeanwhileIsNotGivenTwice() {
    cluster.put(SEATS, ONE);
    assertThat(start("holdBesideATake", 0, 0).result(String.class)).isEqualTo("0 held, 1");

    cluster.put(SEATS, TWO, 2);
    assertThat(start("holdBesideATake", 0, 0).result(String.class)).isEqualTo("1 held, 2");
    assertThat(cluster.count(SEATS)).isZero();
  }

  @Test
  void aMalformedTupleIsPassedOver() {
    cluster.put(Channels.named("seats", AnySeat.class).at("hall"), new AnySeat(-1));
    cluster.put(SEATS, TWO);
    bank.answer(_ -> new Ok());

    assertThat(start("hold", 1, 60).result(Seat.class)).isEqualTo(TWO);
  }

  @Test
  void aDurationOutOfRangeIsRefused() {
    assertThat(start("hold", 1, 0).ending().getDetail()).contains("at most 30 days");
    assertThat(start("hold", 1, 30 * 24 * 60 + 1).ending().getDetail()).contains("at most 30 days");
  }

  private Run start(String type, int seats, long minutes) {
    var run = cluster.start(type, new Order(seats, minutes));
    cluster.skip(Duration.ofSeconds(1));
    return run;
  }
}
