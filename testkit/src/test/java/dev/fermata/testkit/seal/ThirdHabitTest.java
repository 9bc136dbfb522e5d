package dev.fermata.testkit.seal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.seal.Purchases.Amount;
import dev.fermata.testkit.seal.Purchases.Text;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code changingEachMatch} says of an output after the match that binds. */
class ThirdHabitTest {
  private final TestCluster cluster =
      TestCluster.resumingAtEveryWait(Purchases.class).changingEachMatch();

  @ParameterizedTest
  @ValueSource(strings = {"never", "before", "at the end"})
  void aPurchaseWithNoOutputBetweenItsPinAndItsLastStepPasses(String when) {
    assertThat(approve(start("pinsAndDebits", when)).result(Long.class)).isEqualTo(900);
  }

  @Test
  void aCallAfterThePinFailsTheTest() {
    assertThatThrownBy(approve(start("pinsAndDebits", "after"))::committed)
        .hasMessageContainingAll("paused as conflict", "on price/x", "no call and show no label");
  }

  @Test
  void aCallAfterOneCounterPasses() {
    assertThat(start("counts", "one").result(Long.class)).isEqualTo(900);
  }

  @Test
  void aCallAfterTwoCountersFailsTheTest() {
    assertThatThrownBy(start("counts", "two")::committed)
        .hasMessageContainingAll("others rewrote", "It would get a tuple on budget");
  }

  @Test
  void aChangeThatHarmsOnlyInTheMiddleOfTheRunFailsTheTest() {
    assertThatThrownBy(approve(start("sleepsBeforeItAsks", ""))::committed)
        .hasMessageContainingAll("paused as conflict, if at Purchases.java:", "past an output");
  }

  private Run start(String type, String how) {
    cluster.stub(Purchases.MAIL, Text.class).answer(it -> it);
    cluster.stub(Purchases.SHOW, Amount.class).answer(it -> it);
    for (var channel : List.of(Purchases.PRICE, Purchases.BUDGET, Purchases.NUMBER)) {
      cluster.put(channel, new Amount(900));
    }
    var run = cluster.start(type, new Text(how));
    cluster.skip(Purchases.HOUR.multipliedBy(2));
    return run;
  }

  private static Run approve(Run run) {
    run.send(Purchases.BOX, "1", new Text("yes"));
    return run;
  }
}
