package dev.fermata.examples.recipes;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A payment: it is authorized during the workflow, and captured if and when that commits. */
public final class Payment {
  public record Charge(String card, long cents) {}

  public record Authorization(String id) {}

  public record Captured() {}

  public record Paid(String authorization, long cents) {}

  static final Channels<Paid> PAYMENTS = Channels.named("payments", Paid.class);

  static final Operation<Charge, Authorization> AUTHORIZE =
      Operation.of("bank", "authorizations", Authorization.class)
          .keyed()
          .within(Duration.ofMinutes(5));
  static final Operation<Authorization, Captured> CAPTURE =
      Operation.of("bank", "authorizations/{id}/capture", Captured.class);

  @Workflow
  public static Paid pay(Flow flow, Charge charge) {
    Authorization authorization;
    try {
      authorization = flow.call(AUTHORIZE, charge);
    } catch (CallFailed e) {
      throw flow.abort(e.status() == 402 ? "declined: " + e.body() : "bank-failed");
    }
    var paid = new Paid(authorization.id(), charge.cents());
    flow.put(PAYMENTS.at(charge.card()), paid);
    flow.callAfterCommit(CAPTURE, authorization);
    return paid;
  }

  private Payment() {}
}
