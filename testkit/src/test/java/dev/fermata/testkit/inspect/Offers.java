package dev.fermata.testkit.inspect;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Shows a price that it has read, and commits it after a message. */
final class Offers {
  record Price(long cents) {}

  static final Channel<Price> PRICES = Channels.named("prices", Price.class).at("");
  static final Mailbox<Price, Price> ACCEPT = Mailbox.of("accept", Price.class, Price.class);

  @Workflow
  static Price offer(Flow flow, Price input) {
    var price = flow.read(PRICES);
    flow.publish(price);
    flow.receive(ACCEPT);
    flow.sleep(Duration.ofHours(1));
    return price;
  }

  private Offers() {}
}
