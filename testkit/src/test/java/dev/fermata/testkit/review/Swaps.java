package dev.fermata.testkit.review;

import static dev.fermata.testkit.review.Inboxes.INBOX;
import static dev.fermata.testkit.review.Polls.HOUR;
import static dev.fermata.testkit.review.Polls.RATE;
import static dev.fermata.testkit.review.Polls.STOCK;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.review.Polls.Text;

/** Reads the clock after a sleep. Its listener is blocked, so each change is noticed at once. */
final class Swaps {
  private Swaps() {}

  @Workflow
  static long sleeps(Flow flow, Text unused) {
    var _ = flow.take(INBOX);
    flow.count(RATE); // A migration rewinds it to here.
    var _ = flow.read(Channels.named("cues", Polls.Amount.class).asStock().at(""));
    var listener = flow.fork(branch -> branch.read(STOCK));
    flow.sleep(HOUR);
    long woke = flow.now().toEpochMilli();
    flow.publish(new Polls.Amount(woke));
    listener.join();
    return woke;
  }
}
