package dev.fermata.testkit.repair;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** The version of {@link Quotes} with the bug. */
final class BrokenQuotes {
  private BrokenQuotes() {}

  @Workflow(pauseOnFailure = true)
  static String quote(Flow flow, Quotes.Ask ask) {
    return Quotes.run(flow, ask, true);
  }
}
