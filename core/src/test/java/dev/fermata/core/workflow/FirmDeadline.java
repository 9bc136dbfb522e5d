package dev.fermata.core.workflow;

import static dev.fermata.core.workflow.SharedTypes.A;
import static dev.fermata.core.workflow.SharedTypes.B;
import static dev.fermata.core.workflow.SharedTypes.ECHO;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.SharedTypes.Item;
import java.time.Duration;

/** Reads a tuple that it does not use, asks, and waits for the reply until a fixed time. */
final class FirmDeadline {
  private FirmDeadline() {}

  @Workflow
  static boolean asks(Flow flow, Item question) {
    var due = flow.now().plus(Duration.ofMinutes(1));
    flow.read(A);
    flow.call(ECHO, question);
    return flow.take(B, Duration.between(flow.now(), due)).isPresent();
  }
}
