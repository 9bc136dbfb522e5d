package dev.fermata.core.workflow;

import static dev.fermata.core.workflow.SharedTypes.A;
import static dev.fermata.core.workflow.SharedTypes.B;
import static dev.fermata.core.workflow.SharedTypes.ECHO;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.SharedTypes.Item;
import java.time.Duration;

/** Purchases at the price on A, which no request names, with a yes on B. */
final class Signatures {
  private static final Duration DAY = Duration.ofDays(1);

  private Signatures() {}

  /** Pays so much, if anything, a day after the yes. */
  @Workflow
  static int waitsForAYes(Flow flow, Item payment) {
    var price = flow.read(A);
    flow.call(ECHO, new Item(0));
    flow.take(B);
    flow.sleep(DAY);
    if (payment.n() > 0) {
      flow.call(ECHO, payment);
    }
    return price.n();
  }

  @Workflow
  static int looksForAYes(Flow flow, Item unused) {
    var price = flow.read(A);
    flow.call(ECHO, new Item(0));
    flow.sleep(DAY);
    return flow.tryTake(B).isPresent() ? price.n() : 0;
  }
}
