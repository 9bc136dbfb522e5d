package dev.fermata.testkit.conflicts;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Loops that pay a list of invoices with random codes. */
final class Codes {
  record Due(List<Integer> invoices) {}

  record Payment(int invoice, String code) {}

  static final Channel<Due> DUE = Channels.named("due", Due.class).at("");
  static final Operation<Payment, Payment> PAY = Operation.of("bank", "pay", Payment.class);
  static final Operation<Due, Due> SIGN = Operation.of("boss", "sign", Due.class).question();

  private Codes() {}

  /** Draws 62,000 numbers before its loop. */
  @Workflow
  static void payAfterManyDraws(Flow flow, Due summary) {
    for (int i = 0; i < 310; i++) {
      flow.forkEach(List.of(i), Codes::drawMany).join();
    }
    for (int invoice : flow.read(DUE).invoices()) {
      flow.call(PAY, new Payment(invoice, code(flow)));
    }
    flow.call(SIGN, summary);
  }

  private static int drawMany(Flow flow, int round) {
    for (int i = 0; i < 200; i++) {
      var _ = flow.random(2);
    }
    return round;
  }

  /** Takes one half of each code from the front of its draws, and one from their end. */
  @Workflow
  static void payWithHalvesDrawnAhead(Flow flow, Due summary) {
    var due = flow.read(DUE).invoices();
    var halves = new ArrayList<String>();
    for (int i = 0; i < 40; i++) {
      halves.add(code(flow));
    }
    for (int invoice : due) {
      flow.call(PAY, new Payment(invoice, halves.removeFirst() + halves.removeLast()));
    }
    flow.call(SIGN, summary);
  }

  /** Checks its receipts. A fee for the length of the list comes first. */
  @Workflow
  static void payAfterAFee(Flow flow, Due summary) {
    var due = flow.read(DUE).invoices();
    flow.call(PAY, new Payment(-due.size(), "fee"));
    for (int invoice : due) {
      var payment = new Payment(invoice, code(flow));
      if (!flow.call(PAY, payment).equals(payment)) {
        throw flow.abort("mixed up");
      }
    }
    flow.call(SIGN, summary);
  }

  /** Draws for all invoices, pays three fees, and then checks the receipt for each invoice. */
  @Workflow
  static void payAfterDrawsAndFees(Flow flow, Due summary) {
    var payments = new ArrayList<Payment>();
    for (int invoice : flow.read(DUE).invoices()) {
      payments.add(new Payment(invoice, code(flow)));
    }
    for (int fee = 1; fee <= 3; fee++) {
      flow.call(PAY, new Payment(-fee, "fee"));
    }
    for (var payment : payments) {
      if (!flow.call(PAY, payment).equals(payment)) {
        throw flow.abort("mixed up");
      }
    }
    flow.call(SIGN, summary);
  }

  private static String code(Flow flow) {
    return flow.random(Long.MAX_VALUE) + " ";
  }
}
