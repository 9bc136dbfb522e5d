package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Start;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Encoding;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.Invoices.Invoice;
import dev.fermata.verification.known.Invoices.Payment;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class KnownRewindBugsTest {
  @Test
  @KnownBug(number = 1, failsWith = "invoices that were paid")
  void anItemThatMovesInALoopKeepsItsRandomNumber() {
    paysEachInvoiceOnce("payAll");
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
