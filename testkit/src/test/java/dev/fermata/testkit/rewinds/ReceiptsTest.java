package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Outcomes.assertConflict;
import static dev.fermata.testkit.rewinds.Receipts.DUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.rewinds.Receipts.Due;
import dev.fermata.testkit.rewinds.Receipts.Payment;
import dev.fermata.testkit.rewinds.Receipts.Way;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A loop that checks its answers pays no invoice twice, however a rewind changes its list. */
class ReceiptsTest {
  private static final List<Integer> SIX = List.of(1, 2, 3, 4, 5, 6);

  private final TestCluster cluster = TestCluster.of(Receipts.class);
  private final Stub<Payment, Payment> bank =
      cluster.stub(Receipts.PAY, Payment.class).answer(payment -> payment);
  private final Stub<Way, Way> boss = cluster.stub(Receipts.SIGN, Way.class);

  @ParameterizedTest
  @ValueSource(strings = {"or abort", "or stop"})
  void aBatchThatLosesItsFirstInvoiceOrIsReversedIsAConflict(String way) {
    assertConflict(rewound("payInABatch", way, SIX, SIX.subList(1, 6)), "bank/pay");
    assertConflict(rewound("payInABatch", way, SIX, SIX.reversed()), "bank/pay");
  }

  /** Each workflow has other luck, though the same in every run of this test. */
  @Test
  void aLoopThatSkipsInvoicesByChanceCommitsOnlyIfItHasLostNoneThatWasPaid() {
    for (int i = 0; i < 100; i++) {
      int earlier = bank.requests().size();
      var after = i % 2 == 0 ? List.of(2, 3, 5, 6) : List.of(5, 6);
      var run = rewound("paySome", "", SIX, after);
      if (run.isRunning()) {
        assertConflict(run, "bank/pay");
      } else {
        run.committed();
        assertThat(bank.requests().stream().skip(earlier).map(Payment::invoice)).isSubsetOf(after);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"one each", "three each", "after a fee"})
  void codesThatWereDrawnAheadAndGoToOtherInvoicesAreAConflict(String way) {
    for (var after :
        List.of(
            List.of(1, 2, 4, 6),
            List.of(1, 3, 2, 4, 5, 6),
            List.of(1, 2, 9, 3, 4, 5, 6),
            SIX.reversed())) {
      assertConflict(rewound("payWithCodesDrawnAhead", way, SIX, after), "bank/pay");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"payInABatch", "payWithCodesDrawnAhead", "payEach"})
  void aNewInvoiceAtTheEndIsSimplyPaid(String type) {
    rewound(type, "", SIX, List.of(1, 2, 3, 4, 5, 6, 7)).committed();

    assertThat(bank.requests()).hasSize(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "stamped"})
  void aLongListThatLosesOverAHundredInARowIsAConflict(String way) {
    var all = IntStream.range(0, 240).boxed().toList();
    var rest = all.stream().filter(it -> it < 120 || it > 237).toList();

    assertConflict(rewound("payEach", way, all, rest), "bank/pay");
  }

  private Run rewound(String type, String way, List<Integer> before, List<Integer> after) {
    int earlier = bank.requests().size();
    cluster.put(DUE, new Due(before));
    var run = cluster.start(type, new Way(way));
    var signature = boss.next();
    cluster.take(DUE, new Due(before), 1);
    cluster.put(DUE, new Due(after));
    signature.answer(signature.request());
    cluster.skip(Duration.ofMinutes(1));
    cluster.take(DUE, new Due(after), 1);

    assertThat(run.status().getRewinds()).isPositive();
    assertThat(bank.requests().stream().skip(earlier).map(Payment::invoice))
        .doesNotHaveDuplicates();
    return run;
  }
}
