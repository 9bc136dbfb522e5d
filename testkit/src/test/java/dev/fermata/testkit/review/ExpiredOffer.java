package dev.fermata.testkit.review;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Reads a policy that it does not use, waits a day for a message, and then debits a balance. */
final class ExpiredOffer {
  record Amount(int cents) {}

  static final Channel<Amount> POLICY = Channels.named("policy", Amount.class).at("");
  static final Channel<Amount> BALANCE = Channels.named("balance", Amount.class).at("");
  static final Mailbox<Amount, Amount> BIDS = Mailbox.of("bids", Amount.class, Amount.class);
  static final Operation<Amount, Amount> FILE =
      Operation.of("archive", "file", Amount.class).question();

  private ExpiredOffer() {}

  @Workflow
  static String offer(Flow flow, Amount fee) {
    var _ = flow.read(POLICY);
    boolean hasBid = flow.await(BIDS.next(), Duration.ofDays(1)).isPresent();
    int left = flow.take(BALANCE).cents() - fee.cents();
    flow.put(BALANCE, new Amount(left));
    flow.call(FILE, fee);
    return hasBid + " " + left;
  }
}
