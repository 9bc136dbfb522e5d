package dev.fermata.testkit.calls;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Http;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Workflows that each make one kind of call. */
public final class Shipping {
  public record Parcel(int attempts) {}

  public record Receipt() {}

  public record Label(@Http.Body String text) {}

  static final Operation<Parcel, Receipt> SHIP =
      Operation.of("shipper", "ship", Receipt.class).keyed();
  static final Operation<Parcel, Receipt> ASK = Operation.of("shipper", "ask", Receipt.class);

  private Shipping() {}

  @Workflow
  public static String order(Flow flow, Parcel parcel) {
    flow.callAfterCommit(SHIP, parcel);
    return "ordered";
  }

  @Workflow
  public static String orderLater(Flow flow, Parcel parcel) {
    flow.sleep(Duration.ofSeconds(10));
    flow.callAfterCommit(SHIP, parcel);
    return "ordered";
  }

  @Workflow
  public static String ship(Flow flow, Parcel parcel) {
    return outcome(flow, SHIP.retrying(Retry.upTo(parcel.attempts())), parcel);
  }

  @Workflow
  public static String shipDespiteConflicts(Flow flow, Parcel parcel) {
    return outcome(flow, SHIP.retrying(Retry.standard().on(409)), parcel);
  }

  @Workflow
  public static String ask(Flow flow, Parcel parcel) {
    return outcome(flow, ASK, parcel);
  }

  @Workflow
  public static String askBriefly(Flow flow, Parcel parcel) {
    return outcome(flow, ASK.within(Duration.ofSeconds(5)).onCancel("withdraw"), parcel);
  }

  @Workflow
  public static String print(Flow flow, Parcel parcel) {
    return outcome(flow, Operation.of("shipper", "label", Label.class).keyed(), parcel);
  }

  @Workflow
  public static String read(Flow flow, Parcel parcel) {
    try {
      return flow.call(Operation.<Parcel, Label>of("shipper", "label", Label.class), parcel).text();
    } catch (CallFailed e) {
      return e.kind() + " " + e.body();
    }
  }

  @Workflow
  public static String weigh(Flow flow, Parcel parcel) {
    return outcome(flow, Operation.of("shipper", "weigh", Parcel.class).keyed(), parcel);
  }

  @Workflow
  public static String askAndRest(Flow flow, Parcel parcel) {
    var outcome = outcome(flow, ASK, parcel);
    flow.sleep(Duration.ofSeconds(2));
    return outcome;
  }

  /** Its parcel says for how many seconds it rests. */
  @Workflow
  public static String askWhileResting(Flow flow, Parcel parcel) {
    var outcome = flow.fork(branch -> outcome(branch, ASK, parcel));
    flow.sleep(Duration.ofSeconds(parcel.attempts()));
    return outcome.join();
  }

  private static String outcome(Flow flow, Operation<Parcel, ?> operation, Parcel parcel) {
    try {
      flow.call(operation, parcel);
      return "answered";
    } catch (CallFailed e) {
      return e.kind() + " " + e.status();
    }
  }
}
