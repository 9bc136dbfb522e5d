package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.Invoices.Invoice;
import dev.fermata.verification.known.Invoices.Payment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class KnownRewindBugsTest {
  @Test
  @KnownBug(number = 1, failsWith = "invoices that were paid")
  void anItemThatMovesInALoopKeepsItsRandomNumber() {
    paysEachInvoiceOnce("payAll");
  }

  @Test
  @KnownBug(number = 1, failsWith = "invoices that were paid")
  void itemsThatDifferOnlyFarInsideAreToldApart() {
    paysEachInvoiceOnce("payPadded");
  }

  @Test
  @KnownBug(number = 9, failsWith = "winners that the bank was told")
  void aWinnerThatMustFirstMakeANewCallWinsAgain() {
    var cluster = TestCluster.of(Invoices.class);
    var bank = cluster.stub(Invoices.PAY, Payment.class).answer(payment -> payment);
    var boss = cluster.stub(Invoices.SIGN, Invoice.class);
    var reminders = cluster.stub(Invoices.REMIND, Invoice.class);
    var approvals = cluster.stub(Invoices.APPROVE, Invoice.class);
    cluster.start("race", new Invoice(0));
    reminders.next().answer(new Invoice(0));
    var signature = boss.next();
    cluster.put(Invoices.DUE, new Invoice(1));
    approvals.answer(invoice -> invoice);
    signature.answer(new Invoice(0));
    cluster.skip(Duration.ofMinutes(1));

    assertThat(bank.requests().stream().map(Payment::invoice))
        .as("winners that the bank was told")
        .containsExactly(Invoices.LATE);
  }

  private static void paysEachInvoiceOnce(String type) {
    var cluster = TestCluster.of(Invoices.class);
    var bank = cluster.stub(Invoices.PAY, Payment.class).answer(payment -> payment);
    var boss = cluster.stub(Invoices.SIGN, Invoice.class);
    cluster.put(Invoices.DUE, new Invoice(2));
    var run = cluster.start(type, new Invoice(0));
    var signature = boss.next();
    cluster.put(Invoices.DUE, new Invoice(1));
    signature.answer(new Invoice(0));

    assertThat(run.result(Integer.class)).isEqualTo(2);
    assertThat(bank.requests().stream().map(Payment::invoice))
        .as("invoices that were paid")
        .containsExactly(2, 1);
  }
}
