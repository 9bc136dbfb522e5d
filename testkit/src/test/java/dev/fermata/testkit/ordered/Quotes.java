package dev.fermata.testkit.ordered;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** Workflows that sort by a field which only one variant declares. */
final class Quotes {
  sealed interface Shipping {}

  record Courier(int cents) implements Shipping {}

  record Pickup() implements Shipping {}

  record Quote(String supplier, Shipping shipping) {}

  record Limit(int rows) {}

  record Names(List<String> names) {}

  static final Channels<Quote> QUOTES = Channels.named("quotes", Quote.class);

  private Quotes() {}

  @Workflow
  static Names cheapest(Flow flow, Limit limit) {
    var first = flow.readFirst(QUOTES.at("lot").ascending("shipping.cents"), limit.rows());
    flow.sleep(Duration.ofMinutes(1));
    return new Names(first.stream().map(it -> it.tuple().supplier()).toList());
  }

  @Workflow
  static Names cheapestOfAll(Flow flow, Limit limit) {
    var first = flow.peekFirst(QUOTES.everyKey().ascending("shipping.cents"), limit.rows());
    flow.sleep(Duration.ofMinutes(1));
    return new Names(first.stream().map(it -> it.tuple().supplier()).toList());
  }
}
