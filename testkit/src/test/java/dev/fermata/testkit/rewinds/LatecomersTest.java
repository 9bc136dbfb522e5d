package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Latecomers.HOUR;
import static dev.fermata.testkit.rewinds.Latecomers.LINE;
import static dev.fermata.testkit.rewinds.Outcomes.assertConflict;
import static dev.fermata.testkit.rewinds.Outcomes.assertWaits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.rewinds.Latecomers.Ask;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A timer that starts again can lose to an answer that it had beaten. Nobody hears both verdicts.
 */
@ParameterizedClass(name = "with checkpoints and failovers: {0}")
@ValueSource(booleans = {false, true})
class LatecomersTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Ask OLD = new Ask("old");

  private final boolean rough;
  private final TestCluster cluster;
  private final Stub<Ask, Ask> bank;
  private final Stub<Ask, Ask> shop;
  private final Stub<Ask, Ask> gate;

  LatecomersTest(boolean rough) {
    this.rough = rough;
    cluster =
        rough
            ? TestCluster.resumingAtEveryWait(Latecomers.class)
            : TestCluster.of(Latecomers.class);
    bank = cluster.stub(Latecomers.PAY, Ask.class).answer(ask -> ask);
    shop = cluster.stub(Latecomers.SLOW, Ask.class);
    gate = cluster.stub(Latecomers.GATE, Ask.class);
    cluster.stub(Latecomers.CHECK, Ask.class).answer(ask -> ask);
  }

  @Test
  void aLateTupleShipsNothingThatWasRefunded() {
    Outcomes.assertChangedSinceAReply(rewound("watchesAfterACall", "", "new"));

    assertThat(bank.requests()).containsExactly(new Ask("refund"));
  }

  @Test
  void aLateApprovalShipsNothingThatWasRefunded() {
    rewound("remindsOnce", "", "new").committed();

    assertThat(bank.requests()).containsExactly(new Ask("refund"));
  }

  @Test
  void norDoesANewBranchThatAsksForTheLateAnswer() {
    rewound("asksForItsLine", "", "both").committed();

    assertThat(bank.requests()).containsExactly(new Ask("refund"));
  }

  @Test
  void aSleepAfterANewCallTakesItsWholeTimeBesideASlowCallThatIsNoRival() {
    var run = rewound("chargesLater", "", "new");
    skip(Duration.ofMinutes(55));
    assertWaits(run);

    assertConflict(run, "old");
    assertThat(bank.requests()).containsExactly(OLD);
  }

  @Test
  void soDoesATimeout() {
    assertThat(rewound("asksAfterANotice", "", "quick").result(String.class)).isEqualTo("quick");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancels", "closes", "joins", "joins until it is cancelled"})
  void aLateCallIsARivalThoughItsBranchTouchesNoChannel(String way) {
    rewound("heedsTheApproval", way, "new").committed();

    assertThat(bank.requests()).containsExactly(new Ask("refund"));
  }

  /** Answers the slow call after the hour, and then replaces the line. */
  private Run rewound(String type, String way, String line) {
    cluster.put(LINE, OLD);
    var run = cluster.start(type, new Ask(way));
    var late = shop.next();
    if (late.request().equals(OLD)) {
      late = shop.next();
    }
    skip(HOUR.plus(MINUTE));
    late.answer(late.request());
    cluster.put(Latecomers.APPROVALS, OLD);
    skip(MINUTE);
    cluster.take(LINE, OLD, 1);
    cluster.put(LINE, new Ask(line));
    gate.next().answer(OLD);
    skip(MINUTE);
    assertThat(run.status().getRewinds()).isPositive();
    return run;
  }

  private void skip(Duration time) {
    cluster.skip(time);
    if (rough) {
      cluster.failOver();
    }
  }
}
