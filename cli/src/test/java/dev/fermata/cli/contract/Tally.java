package dev.fermata.cli.contract;

import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Workflow;

/** Adds up what it is sent. It refuses a negative amount, and ends at 0 without a reply. */
final class Tally {
  record Amount(int amount) {}

  record Remark(String text) {}

  static final Mailbox<Amount, Amount> ADD = Mailbox.of("add", Amount.class, Amount.class);

  /** Nobody reads it. */
  static final Mailbox<Remark, Remark> REMARKS = Mailbox.of("remarks", Remark.class, Remark.class);

  private Tally() {}

  @Workflow
  static Amount tally(Flow flow, Amount first) {
    int sum = first.amount();
    for (var next = flow.receive(ADD); next.body().amount() != 0; next = flow.receive(ADD)) {
      if (next.body().amount() < 0) {
        flow.refuse(next, "It only \"adds\".");
      } else {
        sum += next.body().amount();
        flow.reply(next, new Amount(sum));
      }
    }
    return new Amount(sum);
  }
}
