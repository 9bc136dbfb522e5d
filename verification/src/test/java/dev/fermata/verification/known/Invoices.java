package dev.fermata.verification.known;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.TreeSet;

/** Pays invoices one after the other, in one branch, each with a random reference. */
final class Invoices {
  record Invoice(int number) {}

  record Payment(int invoice, long reference) {}

  static final Channel<Invoice> DUE = Channels.named("invoices", Invoice.class).at("due");
  static final Operation<Payment, Payment> PAY = Operation.of("bank", "pay", Payment.class);
  static final Operation<Invoice, Invoice> SIGN = Operation.of("boss", "sign", Invoice.class);

  private Invoices() {}

  @Workflow
  static int payAll(Flow flow, Invoice summary) {
    var numbers = new TreeSet<Integer>();
    flow.readAll(DUE).forEach(copies -> numbers.add(copies.tuple().number()));
    for (int number : numbers) {
      flow.call(PAY, new Payment(number, flow.random(Long.MAX_VALUE)));
    }
    flow.call(SIGN, summary);
    return numbers.size();
  }
}
