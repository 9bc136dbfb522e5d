package dev.fermata.verification.known;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** A purchase whose requests do not name its price. */
final class TwoApprovals {
  record Text(String text) {}

  record Amount(long cents) {}

  static final Channel<Amount> PRICE = Channels.named("prices", Amount.class).at("chair");
  static final Operation<Text, Text> SIGN = Operation.of("dana", "sign", Text.class).keyed();
  static final Mailbox<Text, Text> DECIDE = Mailbox.of("decide", Text.class, Text.class);

  private TwoApprovals() {}

  @Workflow
  static long buys(Flow flow, Text item) {
    var price = flow.read(PRICE);
    flow.call(SIGN, item);
    var _ = flow.receive(DECIDE);
    return price.cents();
  }
}
