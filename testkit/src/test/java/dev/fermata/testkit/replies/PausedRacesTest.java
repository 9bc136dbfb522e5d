package dev.fermata.testkit.replies;

import static dev.fermata.testkit.replies.Races.PATIENCE;
import static dev.fermata.testkit.replies.Races.PRICES;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.replies.Races.Text;
import dev.fermata.testkit.rewinds.Outcomes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pause decides no race. */
class PausedRacesTest {
  private static final Text OLD = new Text("old");

  private final TestCluster cluster = TestCluster.of(Races.class);
  private final Stub<Text, Text> shop = cluster.stub(Races.QUOTE, Text.class);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ann bob ann message answer timer",
        "timer answer message bob ann ann",
        "bob message ann timer ann answer",
        "answer ann timer bob message ann"
      })
  void inputsComeInTheirOrder(String order) {
    var run = startAndChangeThePrice("hearsAll", "");
    assertThat(run.paused().getReason()).isEqualTo("conflict");
    for (var kind : order.split(" ", -1)) {
      switch (kind) {
        case "message" -> run.send(Races.BUYER, "1", OLD);
        case "answer" -> shop.next().answer(OLD);
        case "timer" -> cluster.skip(PATIENCE);
        default -> cluster.put(Races.BIDS.at(kind), OLD);
      }
    }
    cluster.failOver();
    waiveAll(run);

    assertThat(run.result(String.class)).isEqualTo(order);
  }

  @ParameterizedTest
  @CsvSource({"ann bob bob ann, bob", "bob ann ann bob, ann", "ann bob ann bob, ann"})
  void soDoTheTuplesOfLaterWaits(String bids, String winner) {
    var run = startAndChangeThePrice("hearsEachTwice", "");
    for (var name : bids.split(" ", -1)) {
      cluster.put(Races.BIDS.at(name), OLD);
    }
    waiveAll(run);

    assertThat(run.result(String.class)).isEqualTo(winner);
  }

  @ParameterizedTest
  @CsvSource({"plainly, true", "by the clock, false"})
  void onlyATimerThatStandsForNoTimeOfDayIsStopped(String how, boolean isStopped) {
    var run = startAndChangeThePrice("sleepsBeside", how);
    shop.next().answer(OLD);
    assertThat(run.paused().getReason()).isEqualTo("conflict");
    cluster.failOver();
    cluster.skip(PATIENCE.multipliedBy(2));
    waiveAll(run);
    cluster.skip(ofMinutes(50));

    assertThat(run.isRunning()).isEqualTo(isStopped);
    cluster.skip(ofMinutes(10));
    assertThat(run.isRunning()).isFalse();
  }

  @Test
  void soDoTuplesAfterAChangedQuestion() {
    shop.answer(it -> it);
    var run = startAndChangeThePrice("racesAfterAQuote", "");
    assertThat(run.paused().getReason()).isEqualTo("conflict");
    cluster.put(Races.BIDS.at("bob"), new Text("bob"));
    cluster.put(Races.BIDS.at("ann"), new Text("ann"));
    run.waive();
    Outcomes.assertDoubtsAReply(run); // The bids may be for the old quote.
    run.waive();

    assertThat(run.result(String.class)).isEqualTo("bob");
  }

  @ParameterizedTest
  @ValueSource(strings = {"message", "bob"})
  void aNewInputPassesNoTupleThatARestartedTimerHoldsBack(String rival) {
    cluster.put(PRICES, OLD);
    var run = cluster.start("hearsBesideASleep", new Text(rival));
    cluster.skip(PATIENCE.multipliedBy(2));
    cluster.put(Races.BIDS.at("ann"), OLD);
    changeThePrice();
    if (rival.equals("message")) {
      run.send(Races.BUYER, "1", OLD);
    } else {
      cluster.put(Races.BIDS.at(rival), OLD);
    }

    assertThat(run.result(String.class)).isEqualTo("ann " + rival);
  }

  private Run startAndChangeThePrice(String type, String how) {
    cluster.stub(Races.MAIL, Text.class).answer(it -> it);
    cluster.put(PRICES, OLD);
    var run = cluster.start(type, new Text(how));
    changeThePrice();
    return run;
  }

  private void changeThePrice() {
    cluster.skip(ofMinutes(1));
    cluster.put(PRICES, new Text("new"));
    cluster.take(PRICES, OLD, 1);
    cluster.skip(ofMinutes(1));
  }

  /** The changed deed puts the replies in doubt too. */
  private void waiveAll(Run run) {
    for (int i = 0; i < 2 && run.status().hasPaused(); i++) {
      run.waive();
      cluster.skip(ofMinutes(1));
    }
  }
}
