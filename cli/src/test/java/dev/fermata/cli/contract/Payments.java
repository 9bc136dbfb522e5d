package dev.fermata.cli.contract;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.TreeSet;

/** An invoice that a rewind adds comes before one that is paid, which is a conflict. */
final class Payments {
  record Batch(String order) {}

  record Invoice(int number) {}

  record Payment(String order, int number, long reference) {}

  private Payments() {}

  /** Its request does not name the invoice, which it commits. */
  @Workflow
  static int approval(Flow flow, Batch batch) {
    var invoice = flow.read(Channels.named("invoices", Invoice.class).at(batch.order()));
    var _ =
        flow.call(
            Operation.of("approver", "approve", Invoice.class), new Payment(batch.order(), 0, 0));
    return invoice.number();
  }

  @Workflow
  static void payments(Flow flow, Batch batch) {
    var due = new TreeSet<Integer>();
    for (var each : flow.takeAll(Channels.named("invoices", Invoice.class).at(batch.order()))) {
      due.add(each.tuple().number());
    }
    for (int number : due) {
      var payment = new Payment(batch.order(), number, flow.random(1_000_000_000));
      if (flow.call(Operation.of("approver", "approve", Invoice.class), payment).number()
          != number) {
        throw flow.abort("wrong-receipt");
      }
    }
  }
}
