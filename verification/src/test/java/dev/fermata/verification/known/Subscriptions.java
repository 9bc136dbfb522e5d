package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A consumer's workflow that charges, and fails some time later. */
public final class Subscriptions {
  public record Renewal(int secondsToFail) {}

  public record Attempt(String id) {}

  public record Charged() {}

  private static final Operation<Renewal, Charged> CHARGE =
      Operation.of("bank", "charge", Charged.class).keyed().keyLifetime(Duration.ofMinutes(1));

  private static final Operation<Attempt, Charged> RESERVE =
      Operation.of("bank", "reserve", Charged.class).keyed();

  static final int MANY = 40;

  private Subscriptions() {}

  @Workflow
  public static Charged renewAnew(Flow flow, Renewal renewal) {
    flow.call(RESERVE.keyLifetime(Duration.ofMinutes(1)), new Attempt(flow.id()));
    flow.sleep(Duration.ofSeconds(renewal.secondsToFail()));
    throw flow.abort("not-confirmed");
  }

  @Workflow
  public static Charged renewAfterManyDeeds(Flow flow, Renewal renewal) {
    for (int i = 0; i < MANY; i++) {
      flow.call(RESERVE, new Attempt("part " + i));
    }
    return renew(flow, renewal);
  }

  @Workflow
  public static Charged renewLongAfterManyDeeds(Flow flow, Renewal renewal) {
    for (int i = 0; i < MANY; i++) {
      flow.call(RESERVE, new Attempt(flow.id()));
    }
    flow.sleep(Duration.ofMinutes(2));
    return renew(flow, renewal);
  }

  @Workflow
  public static Charged renew(Flow flow, Renewal renewal) {
    flow.call(CHARGE, renewal);
    flow.sleep(Duration.ofSeconds(renewal.secondsToFail()));
    throw flow.abort("not-confirmed");
  }
}
