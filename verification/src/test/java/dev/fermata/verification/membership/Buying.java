package dev.fermata.verification.membership;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** A purchase that needs all of its quotes in time, and a workflow that calls nobody. */
final class Buying {
  static final int QUOTES = 3;

  record Enquiry(int supplier) {}

  record Unit() {}

  private Buying() {}

  @Workflow
  static void buy(Flow flow, Unit input) {
    var quotes = flow.forkEach(List.of(1, 2, 3), Buying::ask).first(QUOTES);
    if (quotes.contains(false)) {
      throw flow.abort("too-few-quotes");
    }
    note(flow, input);
  }

  @Workflow
  static void note(Flow flow, Unit input) {
    flow.put(Channels.named("done", Unit.class).at(flow.id()), input);
  }

  private static Boolean ask(Flow flow, Integer supplier) {
    var quote = Operation.<Enquiry, Unit>of("shop", "quote", Unit.class);
    try {
      flow.call(quote.keyed().within(Duration.ofSeconds(4)), new Enquiry(supplier));
      return true;
    } catch (CallFailed e) {
      return false;
    }
  }
}
