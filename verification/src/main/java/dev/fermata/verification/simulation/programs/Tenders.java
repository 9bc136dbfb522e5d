package dev.fermata.verification.simulation.programs;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.stream.IntStream;

/** A purchase that needs all of its quotes in time. */
public final class Tenders {
  public static final String SERVICE = "shop";
  public static final String AWARDS = "awards";

  record Tender(int quotes) {}

  record Enquiry(int supplier) {}

  record Quote() {}

  private Tenders() {}

  @Workflow
  static void tender(Flow flow, Tender tender) {
    var suppliers = IntStream.range(0, tender.quotes()).boxed().toList();
    if (flow.forkEach(suppliers, Tenders::ask).first(tender.quotes()).contains(false)) {
      throw flow.abort("too-few-quotes");
    }
    flow.put(Channels.named(AWARDS, Tender.class).at(flow.id()), tender);
  }

  private static Boolean ask(Flow flow, Integer supplier) {
    var quote = Operation.<Enquiry, Quote>of(SERVICE, "quote", Quote.class);
    try {
      flow.call(quote.keyed().within(Duration.ofSeconds(4)), new Enquiry(supplier));
      return true;
    } catch (CallFailed e) {
      return false;
    }
  }
}
