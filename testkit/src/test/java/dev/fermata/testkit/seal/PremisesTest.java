package dev.fermata.testkit.seal;

import static dev.fermata.testkit.seal.Purchases.GET;
import static dev.fermata.testkit.seal.Purchases.HOUR;
import static dev.fermata.testkit.seal.Purchases.LAMPS;
import static dev.fermata.testkit.seal.Purchases.LIST;
import static dev.fermata.testkit.seal.Purchases.MAIL;
import static dev.fermata.testkit.seal.Purchases.OK;
import static dev.fermata.testkit.seal.Purchases.ORDERS;
import static dev.fermata.testkit.seal.Purchases.SEATS;
import static dev.fermata.testkit.seal.Purchases.SHOW;
import static dev.fermata.testkit.seal.Purchases.SIGN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channel;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.seal.Purchases.Amount;
import dev.fermata.testkit.seal.Purchases.Text;
import dev.fermata.testkit.seal.Reruns.Way;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A sealed run gets a yes in two ways: as a posted answer, if it has found the same stock again,
 * and as its exception. Both hold only if its price is the one that the yes was for.
 */
@ParameterizedClass(name = "resuming: {0}, showing the price: {1}")
@CsvSource({"false,false", "false,true", "true,false", "true,true"})
class PremisesTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Text YES = new Text("yes");
  private static final Amount ONE = new Amount(1);

  private final TestCluster cluster;
  private final boolean showsThePrice;
  private final Stub<Amount, Amount> shows;
  private final Stub<Text, Text> signatures;
  private final List<Runnable> posts = new ArrayList<>();

  PremisesTest(boolean resuming, boolean showsThePrice) {
    this.showsThePrice = showsThePrice;
    cluster =
        resuming ? TestCluster.resumingAtEveryWait(Reruns.class) : TestCluster.of(Reruns.class);
    shows = cluster.stub(SHOW, Amount.class);
    signatures = cluster.stub(SIGN, Text.class);
    cluster.stub(MAIL, Text.class).answer(it -> it);
    cluster.put(LAMPS, ONE);
  }

  @ParameterizedTest
  @CsvSource({
    "'',two lots,true,1800",
    "'',two lots,false,1800",
    "'',a hundred lots,true,90000",
    "'',a hundred lots,false,90000",
    "list,'',true,900",
    "list,'',false,900"
  })
  void aYesHoldsIfAllIsAsItWas(String before, String price, boolean isPosted, long cents) {
    cluster.put(LIST, new Amount(900), 100);
    var run = start(before, price, isPosted);
    cut(run, isPosted, () -> {});
    finish(isPosted);

    assertThat(run.result(Long.class)).isEqualTo(cents);
  }

  @ParameterizedTest
  @CsvSource({
    "two lots,2,true",
    "two lots,2,false",
    "a hundred lots,100,true",
    "a hundred lots,100,false"
  })
  void oneLotDoesNotStandForAllEqualOnes(String price, int lots, boolean isPosted) {
    cluster.put(LIST, new Amount(900), lots);
    var run = start("", price, isPosted);
    cut(run, isPosted, () -> replace(LIST, 900, 90_000));
    finish(isPosted);

    assertIsPaused(run);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLotsMayNotChangePlaces(boolean isPosted) {
    cluster.put(LIST, new Amount(900));
    cluster.put(LIST, new Amount(90_000));
    var run = start("", "first of two lots", isPosted);
    cut(
        run,
        isPosted,
        () -> {
          cluster.take(LIST, new Amount(900), 1);
          cluster.put(LIST, new Amount(900));
        });
    finish(isPosted);

    assertIsPaused(run);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSecondCutMayNotChangeWhatPrecededTheFirst(boolean isPosted) {
    cluster.put(LIST, new Amount(900));
    var run = start("list", "", isPosted);
    cut(run, isPosted, () -> {});
    replace(LIST, 900, 90_000);
    finish(isPosted);

    assertIsPaused(run);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norMayASwap(boolean isPosted) {
    cluster.put(SEATS, new Amount(900));
    cluster.put(SEATS, new Amount(90_000));
    var run = start("lot", "", isPosted);
    cut(run, isPosted, () -> {});
    cluster.take(SEATS, new Amount(900), 1);
    finish(isPosted);

    assertIsPaused(run);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneTimeoutDoesNotStandForTwo(boolean isPosted) {
    var run = start("", "offers", isPosted);
    cluster.skip(HOUR.multipliedBy(2));
    cut(run, isPosted, () -> cluster.put(LIST, new Amount(90_000)));
    finish(isPosted);

    assertIsPaused(run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"clock", "race"})
  void aPostedYesDoesNotBuyAtAPriceThatTimeHasChanged(String price) {
    var quotes = cluster.stub(GET, Amount.class);
    var run = cluster.start("buys", new Way("", price, true, showsThePrice));
    if (price.equals("race")) {
      quotes.next().answer(new Amount(900));
    }
    cut(run, true, () -> cluster.put(LIST, new Amount(90_000)));
    cluster.skip(Duration.ofDays(1));
    finish(true);

    assertIsPaused(run);
  }

  private Run start(String before, String price, boolean isPosted) {
    var run = cluster.start("buys", new Way(before, price, isPosted, showsThePrice));
    cluster.skip(MINUTE);
    return run;
  }

  /** Has the run cut at its lamp or at its look for a yes, once it has asked. */
  private void cut(Run run, boolean isPosted, Runnable change) {
    var held = shows.next();
    if (isPosted) {
      var request = signatures.next();
      posts.add(() -> request.answer(YES));
      cluster.take(LAMPS, ONE, 1);
    } else {
      cluster.put(OK, YES);
    }
    change.run();
    shows.answer(it -> it);
    held.answer(ONE);
    cluster.skip(MINUTE);
    assertThat(run.status().getRewinds()).isPositive();
  }

  private void finish(boolean isPosted) {
    if (isPosted) {
      cluster.put(LAMPS, ONE);
    }
    cluster.skip(HOUR.multipliedBy(3));
    posts.forEach(Runnable::run);
    cluster.skip(MINUTE);
  }

  private void replace(Channel<Amount> channel, long old, long now) {
    cluster.put(channel, new Amount(now));
    cluster.take(channel, new Amount(old), 1);
  }

  private void assertIsPaused(Run run) {
    assertThat(cluster.readAll(ORDERS)).isEmpty();
    assertThat(run.paused().getReason()).isEqualTo(Conflicts.REASON);
  }
}
