package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A consumer's workflow that charges, and fails some time later. */
public final class Subscriptions {
  public record Renewal(int secondsToFail) {}

  public record Charged() {}

  private static final Operation<Renewal, Charged> CHARGE =
      Operation.of("bank", "charge", Charged.class).keyed().keyLifetime(Duration.ofMinutes(1));

  private Subscriptions() {}

  @Workflow
  public static Charged renew(Flow flow, Renewal renewal) {
    flow.call(CHARGE, renewal);
    flow.sleep(Duration.ofSeconds(renewal.secondsToFail()));
    throw flow.abort("not-confirmed");
  }
}
