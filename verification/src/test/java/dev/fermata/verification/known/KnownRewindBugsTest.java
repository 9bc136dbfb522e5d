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
  void aDrawBeforeACheckpointAndAChangedCallStaysWithItsItem() {
    var cluster = TestCluster.resumingAtEveryWait(Invoices.class);
    var bank = cluster.stub(Invoices.PAY, Payment.class).answer(payment -> payment);
    cluster.stub(Invoices.CHECK, Payment.class).answer(payment -> payment);
    var boss = cluster.stub(Invoices.SIGN, Invoice.class);
    cluster.put(Invoices.DUE, new Invoice(2));
    cluster.put(Invoices.DUE, new Invoice(3));
    cluster.start("payAll", new Invoice(0));
    var signature = boss.next();
    cluster.put(Invoices.DUE, new Invoice(1));
    signature.answer(new Invoice(0));
    cluster.skip(Duration.ofMinutes(1));

    assertThat(bank.requests().stream().map(Payment::invoice))
        .as("invoices that were paid")
        .doesNotHaveDuplicates();
  }
}
