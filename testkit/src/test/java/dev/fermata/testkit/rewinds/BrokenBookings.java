package dev.fermata.testkit.rewinds;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** An earlier version of {@link Bookings#stamp}, which fails before its payment. */
final class BrokenBookings {
  record Ask(String text) {}

  private BrokenBookings() {}

  @Workflow(pauseOnFailure = true)
  static void stamp(Flow flow, Ask way) {
    var first = way.text().equals("clock first") ? flow.now() : null;
    flow.take(Channels.named("seats", Ask.class).at(""));
    throw new IllegalStateException("a bug at " + (first == null ? flow.now() : first));
  }
}
