package dev.fermata.testkit.rewinds;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Loops that pay a list of invoices, and go on only while each receipt is for its payment. */
final class Receipts {
  record Way(String name) {}

  record Due(List<Integer> invoices) {}

  record Payment(int invoice, String reference) {}

  static final Channel<Due> DUE = Channels.named("due", Due.class).at("");
  static final Operation<Payment, Payment> PAY = Operation.of("bank", "pay", Payment.class);
  static final Operation<Way, Way> SIGN = Operation.of("boss", "sign", Way.class).question();

  private Receipts() {}

  @Workflow
  static void payInABatch(Flow flow, Way way) {
    var batch = "";
    var due = flow.read(DUE).invoices();
    // All draws have one line, so no shift moves an invoice's number without the batch's.
    for (int i = -1; i < due.size(); i++) {
      var code = code(flow);
      if (i < 0) {
        batch = code;
      } else if (!way.name().equals("or stop")) {
        pay(flow, due.get(i), code + batch);
      } else if (!isPaid(flow, due.get(i), code + batch)) {
        break;
      }
    }
    flow.call(SIGN, way);
  }

  @Workflow
  static void paySome(Flow flow, Way way) {
    for (int invoice : flow.read(DUE).invoices()) {
      var reference = flow.random(3) > 0 ? flow.random(Long.MAX_VALUE) : 0;
      if (reference > 0) {
        pay(flow, invoice, "" + reference);
      }
    }
    flow.call(SIGN, way);
  }

  @Workflow
  static void payWithCodesDrawnAhead(Flow flow, Way way) {
    var due = flow.read(DUE).invoices();
    var codes = new ArrayList<String>();
    for (int i = 0; i < due.size(); i++) {
      codes.add(
          way.name().equals("three each") ? code(flow) + code(flow) + code(flow) : code(flow));
    }
    if (way.name().equals("after a fee")) {
      pay(flow, -1, "fee");
    }
    for (int i = 0; i < due.size(); i++) {
      pay(flow, due.get(i), codes.get(i));
    }
    flow.call(SIGN, way);
  }

  @Workflow
  static void payEach(Flow flow, Way way) {
    for (int invoice : flow.read(DUE).invoices()) {
      var more = way.name().equals("stamped") ? flow.now() + code(flow) : "";
      pay(flow, invoice, code(flow) + more);
    }
    flow.call(SIGN, way);
  }

  private static String code(Flow flow) {
    return flow.random(Long.MAX_VALUE) + " ";
  }

  private static void pay(Flow flow, int invoice, String reference) {
    if (!isPaid(flow, invoice, reference)) {
      throw flow.abort("mixed up");
    }
  }

  private static boolean isPaid(Flow flow, int invoice, String reference) {
    var payment = new Payment(invoice, reference);
    return flow.call(PAY, payment).equals(payment);
  }
}
