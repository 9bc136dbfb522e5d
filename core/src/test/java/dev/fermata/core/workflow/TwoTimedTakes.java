package dev.fermata.core.workflow;

import static dev.fermata.core.workflow.SharedTypes.A;
import static dev.fermata.core.workflow.SharedTypes.B;
import static dev.fermata.core.workflow.SharedTypes.ECHO;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.SharedTypes.Item;
import java.time.Duration;

/** Reads a price, and then asks twice, with both replies on one channel. */
final class TwoTimedTakes {
  private TwoTimedTakes() {}

  @Workflow
  static String asksTwice(Flow flow, Item unused) {
    flow.read(A);
    return ask(flow, 1) + " " + ask(flow, 2);
  }

  /** Its first wait has asked nobody, and both last as long as the tuple says. */
  @Workflow
  static String listensFirst(Flow flow, Item question) {
    var patience = Duration.ofMinutes(flow.read(A).n());
    boolean early = flow.take(B, patience).isPresent();
    flow.call(ECHO, question);
    return early + " " + flow.take(B, patience).isPresent();
  }

  private static boolean ask(Flow flow, int question) {
    flow.call(ECHO, new Item(question));
    return flow.take(B, Duration.ofMinutes(1)).isPresent();
  }
}
