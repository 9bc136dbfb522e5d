package dev.fermata.cli.console;

import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A claim that a person decides, and workflows that wait for a service or fail. */
final class Expense {
  enum Account {
    TRAVEL,
    OFFICE
  }

  record Claim(String approver, String due) {}

  record Booking(Account account, long centre) {}

  record Decision(
      boolean approves,
      BigDecimal amount,
      String comment,
      Booking booking,
      Optional<List<String>> copies) {
    Decision {
      if (amount.signum() < 0) {
        throw new IllegalArgumentException("the amount is negative");
      }
    }
  }

  record Receipt(String text, Decision decision) {}

  record Nothing() {}

  static final Mailbox<Decision, Receipt> DECIDE =
      Mailbox.of("decide", Decision.class, Receipt.class);
  static final Operation<Nothing, Nothing> CHECK =
      Operation.of("bureau", "check", Nothing.class).keyed();
  static final Operation<Nothing, Nothing> ASK = Operation.of("boss", "ask", Nothing.class).keyed();

  private Expense() {}

  @Workflow
  public static void claim(Flow flow, Claim claim) {
    flow.label("approver", claim.approver());
    flow.label("due", claim.due());
    var patience = flow.spawn(branch -> branch.sleep(Duration.ofDays(400)));
    for (int approvals = 0; approvals < 2; ) {
      var message = flow.receive(DECIDE);
      if (message.body().approves()) {
        flow.reply(message, new Receipt("approval " + ++approvals, message.body()));
      } else {
        flow.refuse(message, "Only the boss may say no.");
      }
    }
    patience.cancel();
  }

  @Workflow
  public static void checked(Flow flow, Nothing nothing) {
    flow.call(CHECK, nothing);
  }

  @Workflow
  public static void asking(Flow flow, Nothing nothing) {
    flow.call(ASK, nothing);
  }

  @Workflow(pauseOnFailure = true)
  public static void broken(Flow flow, Nothing nothing) {
    throw new IllegalStateException("still broken");
  }
}
