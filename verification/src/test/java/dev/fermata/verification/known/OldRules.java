package dev.fermata.verification.known;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Workflow;

/** Does what earlier versions got wrong. A deploy now refuses it, but it still loads. */
final class OldRules {
  record Nothing() {}

  record Summary(String id) {}

  record Customer(String id, String email) {}

  private static final Is.Equal SHARED = new Is.Equal(new int[1]);

  private OldRules() {}

  @Workflow
  static int count(Flow flow, Nothing nothing) {
    return ++((int[]) SHARED.value())[0];
  }

  @Workflow
  static String label(Flow flow, Nothing nothing) {
    return String.format("[%s@%d]", "B", 120);
  }

  @Workflow
  static String email(Flow flow, Nothing nothing) {
    var customers = Channels.named("customers", Customer.class).at("");
    var summaries = Channels.named("customers", Summary.class).at("");
    flow.put(customers, new Customer("ann", "ann@example.org"));
    flow.put(summaries, flow.take(summaries));
    return String.valueOf(flow.take(customers).email());
  }
}
