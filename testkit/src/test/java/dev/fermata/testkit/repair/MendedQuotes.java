package dev.fermata.testkit.repair;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** The version of {@link Quotes} without the bug. */
final class MendedQuotes {
  private MendedQuotes() {}

  @Workflow(pauseOnFailure = true)
  static String quote(Flow flow, Quotes.Ask ask) {
    return Quotes.run(flow, ask, false);
  }
}
