package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Invoices.CHECK;
import static dev.fermata.testkit.rewinds.Invoices.DUE;
import static dev.fermata.testkit.rewinds.Invoices.PAY;
import static dev.fermata.testkit.rewinds.Invoices.SIGN;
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
import org.junit.jupiter.params.provider.ValueSource;

/** A time or a random number stays with its item, though the program never says which that is. */
@ParameterizedClass(name = "with checkpoints: {0}")
@ValueSource(booleans = {false, true})
class ShiftedDrawsTest {
  private final boolean checkpoints;
  private final TestCluster cluster;
  private final Stub<Payment, Payment> bank;
  private final Stub<Payment, Payment> boss;
  private final Set<Integer> due = new HashSet<>();

  ShiftedDrawsTest(boolean checkpoints) {
    this.checkpoints = checkpoints;
    cluster =
        checkpoints
            ? TestCluster.resumingAtEveryWait(Invoices.class)
            : TestCluster.of(Invoices.class);
    bank = cluster.stub(PAY, Payment.class).answer(payment -> payment);
    boss = cluster.stub(SIGN, Payment.class);
    cluster.stub(CHECK, Payment.class).answer(payment -> payment);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"loop", "index", "uuid", "upfront", "captured", "sometimes", "reads", "looked up"})
  void eachInvoiceIsPaidOnceWhereverItMoves(String way) {
    var run =
        rewound(
            way,
            List.of(List.of(4), List.of(2, 8), List.of(1, 6, 9), List.of(2), List.of(2, 4, 10)));

    assertPaidOnce(run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"recursion", "first apart", "on the way back"})
  void soItIsIfItGetsToItsDrawsThroughOtherLines(String way) {
    var run =
        rewound(
            way,
            List.of(List.of(4), List.of(2, 8), List.of(1, 6, 9), List.of(1), List.of(2, 4, 10)));

    assertPaidOnce(run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"recursion", "first apart", "on the way back"})
  void soItIsAmongManyThatDoSo(String way) {
    var many = IntStream.range(0, 40).mapToObj(i -> 2 * i + 10).toList();

    assertPaidOnce(rewound(way, List.of(many, List.of(1, 41))));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"receipts", "receipts with sleeps", "receipts or stop", "receipts in a fork"})
  void soItIsIfALoopThatChecksItsAnswersLosesItems(String way) {
    var all = IntStream.rangeClosed(1, 14).boxed().toList();

    assertPaidOnce(
        rewound(
            way, List.of(all, List.of(1), List.of(3), List.of(4, 6, 7, 8, 9, 12), List.of(20))));
  }

  @Test
  void soItIsIfThatLoopIsLong() {
    var many = IntStream.range(0, 60).boxed().toList();

    assertPaidOnce(rewound("receipts", List.of(many, List.of(0, 30))));
  }

  @Test
  void ifItIsTooLongForTheSearchItWaitsForAnOperator() {
    var run = rewound("receipts", List.of(IntStream.range(0, 160).boxed().toList(), List.of(0)));

    assertThat(bank.requests()).extracting(Payment::invoice).doesNotHaveDuplicates();
    assertThat(run.paused().getReason()).isEqualTo("possible-repeat");
  }

  @Test
  void soItDoesIfANewItemHasLeftWithTheDrawsOfALaterOne() {
    var run = rewound("receipts", List.of(List.of(1, 2, 4, 5), List.of(3)));

    assertThat(bank.requests()).extracting(Payment::invoice).doesNotHaveDuplicates();
    assertThat(run.paused().getReason()).isEqualTo("possible-repeat");
  }

  @Test
  void aLoopThatChecksItsAnswersIsNotPausedIfEveryRequestChanges() {
    rewound("changed receipts", List.of(IntStream.range(0, 20).boxed().toList(), List.of(0)))
        .committed();
  }

  @Test
  void aLoopInWhichEveryAnswerAndRequestChangesIsNotPaused() {
    rewound("requoted", List.of(IntStream.range(0, 12).boxed().toList(), List.of(99))).committed();
  }

  @Test
  void norAreForksWithItemsIfTheirSearchIsCutShort() {
    rewound("each", List.of(IntStream.range(0, 220).boxed().toList(), List.of(999))).committed();
  }

  @Test
  void aCallWhoseDrawIsBehindACheckpointWaitsForAnOperator() {
    var run = rewound("checked late", List.of(List.of(3, 4), List.of(1)));

    assertThat(bank.requests()).extracting(Payment::invoice).doesNotHaveDuplicates();
    assertThat(run.paused().getReason()).isEqualTo("possible-repeat");
    run.resume();
    run.committed();
  }

  @Test
  void soDoesOneWhoseSearchIsCutShort() {
    var many = IntStream.range(0, 190).mapToObj(i -> i + 1_000).toList();
    var more = IntStream.range(0, 190).boxed().toList();
    var run = rewound("in bulk", List.of(many, more));

    assertThat(bank.requests()).extracting(Payment::invoice).doesNotHaveDuplicates();
    assertThat(run.paused().getReason()).isEqualTo("possible-repeat");
  }

  @Test
  void soItIsIfAForkIsGivenItsParentsDraws() {
    assertPaidOnce(rewound("captured", List.of(List.of(4, 7, 9, 11), List.of(7), List.of(8))));
  }

  @Test
  void soItIsInALongList() {
    var many = IntStream.range(0, 250).mapToObj(i -> 2 * i + 10).toList();

    assertPaidOnce(rewound("loop", List.of(many, List.of(1, 301))));
  }

  @Test
  void manyForksInALoopGetNoRandomNumberTwice() {
    var numbers = cluster.start("drawsAndForks", new Way("")).result(Integer.class);

    assertThat(numbers).isEqualTo(150);
  }

  @Test
  void requestsThatRightlyChangeAreSentAndKeepTheirDraws() {
    rewound("changed", List.of(List.of(1, 2), List.of(3))).committed();

    var references = bank.requests().stream().map(it -> it.reference().split("\\[")[0]).toList();
    assertThat(references).hasSize(5).startsWith(references.get(2), references.get(3));
  }

  /** The new invoice is paid with the old one's number before the answer that would show that. */
  @Test
  void aRepeatThatCannotBeAvoidedWaitsForAnOperator() {
    var run = rewound("checked", List.of(List.of(3, 4), List.of(1)));

    assertThat(run.paused().getReason()).isEqualTo("possible-repeat");
    assertThat(run.paused().getDetail()).contains("bank/pay {\"invoice\":3,");
    assertThat(bank.requests()).extracting(Payment::invoice).doesNotHaveDuplicates();
    run.resume();
    run.committed();
  }

  private void assertPaidOnce(Run run) {
    var paid = run.result(Invoices.Paid.class).payments();
    assertThat(bank.requests()).extracting(Payment::invoice).doesNotHaveDuplicates();
    assertThat(bank.requests()).containsAll(paid);
    assertThat(paid).extracting(Payment::invoice).containsExactlyInAnyOrderElementsOf(due);
    assertThat(paid).extracting(it -> it.reference().split(" ")[0]).doesNotHaveDuplicates();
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
