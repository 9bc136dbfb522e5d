package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Invoices.CHECK;
import static dev.fermata.testkit.rewinds.Invoices.DUE;
import static dev.fermata.testkit.rewinds.Invoices.PAY;
import static dev.fermata.testkit.rewinds.Invoices.SIGN;
import static dev.fermata.testkit.rewinds.Outcomes.assertConflict;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.rewinds.Invoices.Invoice;
import dev.fermata.testkit.rewinds.Invoices.Payment;
import dev.fermata.testkit.rewinds.Invoices.Way;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A payment whose time or random number a rewind has changed is never sent beside the old one. */
@ParameterizedClass(name = "with checkpoints: {0}")
@ValueSource(booleans = {false, true})
class ShiftedDrawsTest {
  private final TestCluster cluster;
  private final Stub<Payment, Payment> bank;
  private final Stub<Payment, Payment> boss;
  private final Set<Integer> due = new HashSet<>();

  ShiftedDrawsTest(boolean checkpoints) {
    cluster =
        checkpoints
            ? TestCluster.resumingAtEveryWait(Invoices.class)
            : TestCluster.of(Invoices.class);
    bank = cluster.stub(PAY, Payment.class).answer(payment -> payment);
    boss = cluster.stub(SIGN, Payment.class);
    cluster.stub(CHECK, Payment.class).answer(payment -> payment);
  }

  static final String[] WAYS = {
    "loop",
    "index",
    "uuid",
    "upfront",
    "captured",
    "sometimes",
    "reads",
    "looked up",
    "recursion",
    "first apart",
    "on the way back",
    "receipts",
    "receipts with sleeps",
    "receipts or stop",
    "receipts in a fork",
    "changed receipts",
    "requoted",
    "each",
    "checked",
    "checked late",
    "in bulk",
    "changed"
  };

  @ParameterizedTest
  @FieldSource("WAYS")
  void anInvoiceThatMovesDownIsNotPaidAgainUntilAnOperatorSaysSo(String way) {
    var run = rewound(way, List.of(List.of(4, 7), List.of(2, 8)));

    assertConflict(run, "bank/pay {\"invoice\":4,");
    assertThat(bank.requests()).extracting(Payment::invoice).containsExactlyInAnyOrder(4, 7);

    run.waive();
    if (way.equals("reads") || way.equals("checked late")) {
      Outcomes.waiveTheSeal(run);
    }
    var paid = run.result(Invoices.Paid.class).payments();
    assertThat(paid).extracting(Payment::invoice).containsExactlyInAnyOrderElementsOf(due);
    assertThat(bank.requests()).containsAll(paid).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @FieldSource("WAYS")
  void norIsOneThatMovesUp(String way) {
    assertConflict(rewound(way, List.of(List.of(1, 2, 3), List.of(1))), "bank/pay");
    assertThat(bank.requests()).extracting(Payment::invoice).containsExactlyInAnyOrder(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"loop", "recursion", "receipts", "each", "in bulk"})
  void norAreThoseOfALongList(String way) {
    var many = IntStream.range(0, 250).mapToObj(i -> 2 * i + 10).toList();

    assertConflict(rewound(way, List.of(many, List.of(1, 301))), "bank/pay");
    assertThat(bank.requests()).hasSize(250);
  }

  @ParameterizedTest
  @ValueSource(strings = {"upfront", "in bulk"})
  void invoicesThatKeepTheirPlacesKeepTheirRandomNumbersThroughManyRewinds(String way) {
    var run = rewound(way, List.of(List.of(1), List.of(2, 3), List.of(4), List.of(5, 6)));

    var paid = run.result(Invoices.Paid.class).payments();
    assertThat(paid).hasSize(6).extracting(Payment::reference).doesNotHaveDuplicates();
    assertThat(bank.requests()).containsExactlyInAnyOrderElementsOf(paid);
  }

  @Test
  void manyForksInALoopGetNoRandomNumberTwice() {
    var numbers = cluster.start("drawsAndForks", new Way("")).result(Integer.class);

    assertThat(numbers).isEqualTo(150);
  }

  /** Runs the workflow once for each change, which puts or takes the invoices that it lists. */
  private Run rewound(String way, List<List<Integer>> changes) {
    change(changes.getFirst());
    var run = cluster.start("payAll", new Way(way));
    for (var change : changes.subList(1, changes.size())) {
      var held = boss.next();
      cluster.skip(Duration.ofMinutes(1));
      change(change);
      cluster.failOver();
      held.answer(held.request());
    }
    boss.answer(payment -> payment);
    return run;
  }

  private void change(List<Integer> numbers) {
    for (int number : numbers) {
      if (due.add(number)) {
        cluster.put(DUE, new Invoice(number));
      } else {
        due.remove(number);
        cluster.take(DUE, new Invoice(number), 1);
      }
    }
  }
}
