package dev.fermata.testkit.calls;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Takes the HTTP method of its call from its input. */
final class Fetching {
  record Ask(String method) {}

  record Empty() {}

  private Fetching() {}

  @Workflow
  public static void fetch(Flow flow, Ask ask) {
    var options = new Operation.Options(ask.method(), Retry.standard(), "", false);
    flow.call(
        new Operation<Empty, Empty>("docs", "doc", Empty.class, true, Duration.ZERO, options),
        new Empty());
  }
}
