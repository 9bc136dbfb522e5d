package dev.fermata.testkit.conflicts;

import static dev.fermata.testkit.rewinds.Outcomes.assertConflict;
import static dev.fermata.testkit.rewinds.Outcomes.assertWaits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.conflicts.Invoices.Invoice;
import dev.fermata.testkit.conflicts.Invoices.Payment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class InvoicesTest {
  @Test
  void aDrawBeyondTheFirst200InARowThatGoesToAnotherInvoiceIsAConflict() {
    var cluster = TestCluster.of(Invoices.class);
    var bank = cluster.stub(Invoices.PAY, Payment.class).answer(payment -> payment);
    cluster.stub(Invoices.SIGN, Invoice.class).answer(invoice -> invoice);
    var archive = cluster.stub(Invoices.FILE, Invoice.class);
    cluster.put(Invoices.DUE, new Invoice(2));
    var run = cluster.start("payAfterManyDraws", new Invoice(0));
    var filing = archive.next();
    cluster.put(Invoices.DUE, new Invoice(1));
    filing.answer(new Invoice(0));
    cluster.skip(Duration.ofMinutes(1));

    assertConflict(run, "bank/pay");
    assertThat(bank.requests().stream().map(Payment::invoice))
        .as("invoices that were paid")
        .doesNotHaveDuplicates();
  }

  @Test
  void anAnswerIsNotKeptForABranchThatChecksItsAnswers() {
    var cluster = TestCluster.of(Invoices.class);
    var checks = cluster.stub(Invoices.CHECK, Payment.class);
    cluster.stub(Invoices.SIGN, Invoice.class).answer(invoice -> invoice);
    var archive = cluster.stub(Invoices.FILE, Invoice.class);
    cluster.put(Invoices.DUE, new Invoice(2));
    cluster.put(Invoices.DUE, new Invoice(3));
    var run = cluster.start("checkInAPool", new Invoice(0));
    for (int i = 0; i < 2; i++) {
      var check = checks.next();
      check.answer(check.request());
    }
    var filing = archive.next();
    cluster.put(Invoices.DUE, new Invoice(1));
    filing.answer(new Invoice(0));
    cluster.skip(Duration.ofMinutes(1));

    assertThat(run.isRunning()).as("it still waits").isFalse();
    run.committed();
  }

  @Test
  void aWinnerWhoseChangedCallOutlastsTheTimerIsAConflict() {
    var cluster = TestCluster.of(Invoices.class);
    var checks = cluster.stub(Invoices.CHECK, Payment.class);
    cluster.stub(Invoices.PAY, Payment.class).answer(payment -> payment);
    var archive = cluster.stub(Invoices.FILE, Invoice.class);
    var boss = cluster.stub(Invoices.SIGN, Invoice.class).answer(invoice -> invoice);
    cluster.put(Invoices.DUE, new Invoice(2));
    var run = cluster.start("checkInTime", new Invoice(0));
    checks.next().answer(new Payment(0, 0));
    checks.next().answer(new Payment(0, 0));
    var filing = archive.next();
    cluster.put(Invoices.DUE, new Invoice(1));
    filing.answer(new Invoice(0));
    cluster.skip(Duration.ofMinutes(5));

    assertConflict(run, "boss/sign");
    assertThat(boss.requests()).as("the winners that were announced").hasSize(1);
  }

  @Test
  void anItemThatReplacesTheOnlyItemOfAForkTakesItsWholeSleep() {
    var cluster = TestCluster.of(Invoices.class);
    var bank = cluster.stub(Invoices.PAY, Payment.class).answer(payment -> payment);
    cluster.stub(Invoices.SIGN, Invoice.class).answer(invoice -> invoice);
    var archive = cluster.stub(Invoices.FILE, Invoice.class);
    cluster.put(Invoices.DUE, new Invoice(2));
    var run = cluster.start("payLater", new Invoice(0));
    var filing = archive.next();
    cluster.put(Invoices.DUE, new Invoice(1));
    cluster.take(Invoices.DUE, new Invoice(2), 1);
    filing.answer(new Invoice(0));
    cluster.skip(Duration.ofMinutes(55));
    assertWaits(run);

    cluster.skip(Duration.ofMinutes(10));
    assertConflict(run, "bank/pay");
    assertThat(bank.requests()).hasSize(1);
  }

  @Test
  void aChangedCallGetsTheTimeThatAnExpiredTimerAllowed() {
    var cluster = TestCluster.of(Invoices.class);
    var checks = cluster.stub(Invoices.CHECK, Payment.class);
    cluster.stub(Invoices.SIGN, Invoice.class).answer(invoice -> invoice);
    var archive = cluster.stub(Invoices.FILE, Invoice.class);
    cluster.put(Invoices.DUE, new Invoice(2));
    var run = cluster.start("checkOrGiveUp", new Invoice(0));
    var filing = archive.next();
    checks.answer(payment -> payment);
    cluster.put(Invoices.DUE, new Invoice(1));
    filing.answer(new Invoice(0));

    assertThat(run.result(Boolean.class)).as("the changed check came in time").isTrue();
  }
}
