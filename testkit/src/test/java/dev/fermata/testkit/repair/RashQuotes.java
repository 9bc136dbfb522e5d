package dev.fermata.testkit.repair;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A version of {@link Quotes} with a new bug in its branch, which would abort the workflow. */
final class RashQuotes {
  private RashQuotes() {}

  @Workflow
  static String quote(Flow flow, Quotes.Ask ask) {
    var quote = flow.fork(branch -> ask(branch, ask));
    flow.sleep(Duration.ofMinutes(1));
    flow.sleep(Duration.ofMinutes(1));
    return quote.join().text();
  }

  private static Quotes.Ask ask(Flow flow, Quotes.Ask ask) {
    try {
      return flow.call(Quotes.QUOTE, ask);
    } catch (CallFailed e) {
      throw new IllegalStateException("a new bug", e);
    }
  }
}
