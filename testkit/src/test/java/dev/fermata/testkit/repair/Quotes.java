package dev.fermata.testkit.repair;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import java.time.Duration;

/** Asks for a quote that it can do without. */
final class Quotes {
  record Ask(String text) {}

  static final Operation<Ask, Ask> QUOTE =
      Operation.<Ask, Ask>of("supplier", "quote", Ask.class).within(Duration.ofHours(1));

  private Quotes() {}

  static String run(Flow flow, Ask ask, boolean hasBug) {
    var quote = flow.fork(branch -> branch.call(QUOTE, ask));
    flow.sleep(Duration.ofMinutes(1));
    if (hasBug) {
      throw new IllegalStateException("a bug");
    }
    flow.sleep(Duration.ofMinutes(1));
    try {
      return quote.join().text();
    } catch (CallFailed _) {
      return "no quote";
    }
  }
}
