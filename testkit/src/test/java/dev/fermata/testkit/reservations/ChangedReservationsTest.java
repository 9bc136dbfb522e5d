package dev.fermata.testkit.reservations;

import static dev.fermata.testkit.reservations.Basket.PRICES;
import static dev.fermata.testkit.reservations.Basket.STOCK;
import static dev.fermata.testkit.reservations.Basket.Verb.COUNT;
import static dev.fermata.testkit.reservations.Basket.Verb.END;
import static dev.fermata.testkit.reservations.Basket.Verb.PRICE;
import static dev.fermata.testkit.reservations.Basket.Verb.READ;
import static dev.fermata.testkit.reservations.Basket.Verb.RENEW;
import static dev.fermata.testkit.reservations.Basket.Verb.RESERVE;
import static dev.fermata.testkit.reservations.Basket.Verb.RESERVE_IN_A_BRANCH;
import static dev.fermata.testkit.reservations.Basket.Verb.RESIZE;
import static dev.fermata.testkit.reservations.Basket.Verb.RESIZE_IN_A_BRANCH;
import static dev.fermata.testkit.reservations.Basket.Verb.TAKE;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.reservations.Basket.Item;
import dev.fermata.testkit.reservations.Basket.Price;
import dev.fermata.testkit.reservations.Basket.Prompt;
import dev.fermata.testkit.reservations.Basket.Step;
import dev.fermata.testkit.reservations.Basket.Verb;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each reservation of the basket is first made for ten hours. */
@ParameterizedClass(name = "resuming at every wait, in a namespace: {0}")
@ValueSource(booleans = {false, true})
class ChangedReservationsTest {
  private static final Item ONE = new Item(1);

  private final TestCluster cluster;
  private final Stub<Prompt, Step> shopper;
  private final Run basket;
  private final List<Step> steps = new ArrayList<>();
  private Stub<Prompt, Step>.Held prompt;

  ChangedReservationsTest(boolean resuming) {
    if (resuming) {
      cluster = TestCluster.resumingAtEveryWait(Basket.class).in("shop");
      cluster.redeploy(Basket.class);
    } else {
      cluster = TestCluster.of(Basket.class);
    }
    shopper = cluster.stub(Basket.NEXT, Prompt.class);
    cluster.put(STOCK, ONE, 10);
    cluster.put(PRICES, new Price(1));
    basket = cluster.start("shop", ONE);
    prompt = shopper.next();
  }

  @Test
  void aCutFreesTheRestAndNoLongerNeedsIt() {
    step(RESERVE, 10);
    assertThat(step(RESIZE, 4)).isEqualTo("GRANTED 4x1");
    assertThat(free()).isEqualTo(6);
    buy(6);
    cluster.failOver();

    commits(0);
  }

  @Test
  void aCutOrderOutlivesItsFirstSizeAlsoOnceItsTimeIsUp() {
    step(RESERVE, 10);
    cluster.skip(ofHours(11));
    step(RESIZE, 4);
    buy(6);

    commits(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 7})
  void aResizeKeepsTheDeadline(int copies) {
    step(RESERVE, 4);
    cluster.skip(ofHours(6));
    assertThat(step(RESIZE, copies)).isEqualTo("GRANTED " + copies + "x1");
    cluster.skip(ofHours(3));
    assertThat(free()).isEqualTo(10 - copies);
    cluster.skip(ofHours(2));

    assertThat(free()).isEqualTo(10);
    commits(10 - copies);
  }

  @Test
  void aCutGivesBackTheLastTuples() {
    cluster.put(STOCK, new Item(2), 3);
    step(RESERVE, 9);

    assertThat(step(RESIZE, 12)).isEqualTo("GRANTED 10x1 2x2");
    assertThat(step(RESIZE, 11)).isEqualTo("GRANTED 10x1 1x2");
    assertThat(free()).isEqualTo(2);
    assertThat(step(RESIZE, 0)).isEqualTo("GRANTED");
    assertThat(free()).isEqualTo(13);
    assertThat(step(RESIZE, 1)).isEqualTo("GRANTED 1x1");
    commits(12);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 11})
  void aRefusedRiseChangesNothingAndNewStockRewindsNothing(int copies) {
    step(RESERVE, 4);
    start("hoard", 3);

    assertThat(step(RESIZE, copies)).isEqualTo("CONTESTED");
    assertThat(free()).isEqualTo(3);
    cluster.put(STOCK, ONE, 10);
    commits(16);
  }

  @Test
  void aRenewalLeavesNoGapForAWaitingRival() {
    step(RESERVE, 10);
    var rival = start("buy", 1);
    for (int i = 0; i < 3; i++) {
      cluster.skip(ofHours(9));
      assertThat(step(RENEW, 10)).isEqualTo("GRANTED 10x1");
    }
    step(RENEW, 1);
    assertThat(rival.isRunning()).isTrue();
    cluster.skip(ofHours(2));

    assertThat(rival.isRunning()).isFalse();
  }

  @Test
  void aTimelyRenewalIsGrantedThoughAnotherReservationHasRunOut() {
    step(RESERVE, 7);
    step(RESERVE, 3);
    step(RENEW, 1, 1);
    cluster.skip(ofHours(2));
    start("hoard", 3);

    assertThat(step(RENEW, 0, 99)).isEqualTo("GRANTED 7x1");
    cluster.skip(ofHours(50));
    assertThat(free()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"RENEW", "RESIZE"})
  void aTimelyChangeReservesNothingAgainThatHasRunOut(Verb change) {
    step(RESERVE, 5);
    step(RESERVE, 3);
    step(RENEW, 1, 1);
    cluster.skip(ofHours(2));
    step(change, 0, 4);
    cluster.skip(ofSeconds(5));

    assertThat(free()).isEqualTo(change == RENEW ? 5 : 6);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aRenewalAddsUpWithWhatABranchReservesMeanwhile(int reads) {
    start("renewBesideABranch", reads);
    cluster.skip(ofSeconds(5));

    assertThat(free()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLateRenewalMustFitBesideTheWorkflowsOtherReservations(int hoarded) {
    step(RESERVE, 3);
    step(RESERVE, 3);
    step(RENEW, 1, 99);
    cluster.skip(ofHours(11));
    start("hoard", hoarded);

    assertThat(step(RENEW, 0, 99)).isEqualTo(hoarded == 3 ? "GRANTED 3x1" : "CONTESTED");
    assertThat(free()).isEqualTo(hoarded == 3 ? 1 : 2);
  }

  @ParameterizedTest
  @EnumSource(names = {"RESERVE", "TAKE"})
  void aCutAlsoLowersWhatLaterTakesNeed(Verb later) {
    step(RESERVE_IN_A_BRANCH, 7);
    step(later, 2);
    step(RESIZE, 1);
    buy(7);

    commits(0);
  }

  @ParameterizedTest
  @EnumSource(names = {"READ", "COUNT"})
  void anEarlierReadAndALaterCountStillBind(Verb look) {
    (look == READ ? List.of(READ, RESERVE) : List.of(RESERVE, COUNT)).forEach(it -> step(it, 8));
    step(RESIZE, 1);
    buy(5);
    prompt.answer(new Step(END, 0, 0));
    cluster.skip(ofSeconds(5));

    assertThat(basket.isRunning()).isTrue();
    assertThat(cluster.count(STOCK)).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aRewoundRunThatMakesTheSameChangesKeepsTheSameCopies(int priceAt) {
    var script = new ArrayList<>(List.of(RESERVE, RENEW, RESIZE, RENEW, RENEW));
    script.add(priceAt, PRICE);
    script.forEach(verb -> step(verb, verb == RESIZE ? 4 : 9));
    step(TAKE, 1);
    cluster.take(PRICES, new Price(1), 1);
    cluster.put(PRICES, new Price(2));
    var rival = start("buy", 7);

    prompt.answer(new Step(END, 0, 0));
    for (prompt = shopper.next(); prompt.request().step() < steps.size(); prompt = shopper.next()) {
      assertThat(prompt.request().last()).doesNotContain("CONTESTED");
      prompt.answer(steps.get(prompt.request().step()));
    }

    assertThat(prompt.request().cents()).isEqualTo(2);
    assertThat(rival.isRunning()).isTrue();
    assertThat(free()).isEqualTo(6);
    commits(5);
  }

  @Test
  void aRewoundRunThatRenewsKeepsWhatAnEarlierRunHasRaisedItTo() {
    List.of(PRICE, RESERVE, RENEW, RESIZE, RENEW).forEach(it -> step(it, it == RESERVE ? 2 : 9));
    cluster.take(PRICES, new Price(1), 1);
    cluster.put(PRICES, new Price(2));

    prompt.answer(new Step(END, 0, 0));
    for (prompt = shopper.next(); prompt.request().step() < steps.size(); prompt = shopper.next()) {
      cluster.skip(ofSeconds(5));
      assertThat(free()).isEqualTo(1);
      prompt.answer(steps.get(prompt.request().step()));
    }
    commits(1);
  }

  @Test
  void aMigrationKeepsAChangedReservationAndAnAbortFreesIt() {
    step(RESERVE, 9);
    step(RESIZE, 4);
    step(RENEW, 20);
    cluster.redeploy(Basket.class, Cloakroom.class);
    basket.migrate();
    step(RESIZE, 6);
    assertThat(free()).isEqualTo(4);
    basket.cancel();
    cluster.skip(ofSeconds(5));

    assertThat(free()).isEqualTo(10);
  }

  @Test
  void onlyItsHolderCanChangeIt() {
    step(RESERVE, 2);
    prompt.answer(new Step(RESIZE_IN_A_BRANCH, 0, 1));

    assertThat(basket.ending().getDetail()).contains("Only the branch that holds");
  }

  @Test
  void aResultEqualsItsCopyButOnlyItNamesTheReservation() {
    assertThat(start("forge", 0).result(String.class))
        .startsWith("true ")
        .contains("names no reservation");
  }

  private String step(Verb verb, int number) {
    return step(verb, 0, number);
  }

  private String step(Verb verb, int line, int number) {
    steps.add(new Step(verb, line, number));
    prompt.answer(steps.getLast());
    prompt = shopper.next();
    assertThat(prompt.request().step()).isEqualTo(steps.size());
    return prompt.request().last();
  }

  private void commits(long left) {
    prompt.answer(new Step(END, 0, 0));
    basket.committed();
    assertThat(cluster.count(STOCK)).isEqualTo(left);
    cluster.skip(ofSeconds(5));
  }

  private int free() {
    return cluster.start("probe", ONE).result(Integer.class);
  }

  private void buy(int copies) {
    assertThat(start("buy", copies).isRunning()).isFalse();
  }

  private Run start(String type, int number) {
    var run = cluster.start(type, new Item(number));
    cluster.skip(ofSeconds(1));
    return run;
  }
}
