package dev.fermata.testkit.repair;

import static dev.fermata.testkit.repair.Settlements.PAY;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.repair.Settlements.Text;
import java.time.Duration;

/** Payments that fail among messages, prepares, reservations and timeouts. */
final class Checkouts {
  static final Operation<Text, Text> HOLD = Operation.of("hotel", "hold", Text.class).prepares();
  static final Mailbox<Text, Text> NOTE = Mailbox.of("note", Text.class, Text.class);
  static final Channels<Text> SEATS = Channels.named("seats", Text.class);

  private Checkouts() {}

  @Workflow(pauseOnFailure = true)
  static Text chat(Flow flow, Text invoice) {
    var payment = flow.fork(branch -> branch.call(PAY, invoice));
    var heard = "";
    for (int i = 0; i < 3; i++) {
      var note = flow.receive(NOTE);
      heard += note.body().text();
      flow.reply(note, new Text(heard));
    }
    return new Text(heard + payment.join().text());
  }

  @Workflow(pauseOnFailure = true)
  static Text excuse(Flow flow, Text invoice) {
    try {
      var paid = flow.call(PAY, invoice);
      flow.reply(flow.receive(NOTE), paid);
      return paid;
    } catch (CallFailed e) {
      flow.refuse(flow.receive(NOTE), "unpaid");
      throw e;
    }
  }

  /** The failure ends the branch, which releases its room and its seat. */
  @Workflow(pauseOnFailure = true)
  static Text book(Flow flow, Text invoice) {
    var booking =
        flow.fork(
            branch -> {
              branch.label("stage", "booking");
              if (!branch.reserve(SEATS.at("show"), 1, Duration.ofDays(1)).isGranted()) {
                return new Text("sold out");
              }
              branch.call(HOLD, invoice);
              return branch.call(PAY, invoice);
            });
    flow.sleep(Duration.ofHours(1));
    return booking.join();
  }

  @Workflow(pauseOnFailure = true)
  static Text bookAlone(Flow flow, Text invoice) {
    var _ = flow.reserve(SEATS.at("show"), 1, Duration.ofDays(1));
    flow.call(HOLD, invoice);
    return flow.call(PAY, invoice);
  }

  @Workflow(pauseOnFailure = true)
  static Text fallBack(Flow flow, Text invoice) {
    try {
      return flow.call(PAY, invoice);
    } catch (CallFailed e) {
      flow.label("stage", "unpaid");
      var _ = flow.reserve(SEATS.at("show"), 1, Duration.ofDays(1));
      flow.call(HOLD, invoice);
      flow.sleep(Duration.ofMinutes(1));
      throw e;
    }
  }

  @Workflow(pauseOnFailure = true)
  static Text hurry(Flow flow, Text invoice) {
    return flow.call(PAY.within(Duration.ofHours(1)), invoice);
  }

  @Workflow(pauseOnFailure = true)
  static Text watch(Flow flow, Text invoice) {
    var payment = flow.fork(branch -> branch.call(PAY, invoice));
    var next = flow.await(payment.ended().or(NOTE.next()), Duration.ofHours(1));
    if (next.isEmpty()) {
      payment.cancel();
      return new Text("late");
    }
    return next.get().has(NOTE.next()) ? new Text("amended") : payment.join();
  }
}
