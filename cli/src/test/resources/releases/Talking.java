package stored;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Workflow;

/** The program of the namespace {@code talking}, in the fixtures from 804cb734 on. */
public final class Talking {
  public record Said(String text) {}

  public record Price(int amount) {}

  private static final Channels<Price> PRICES = Channels.named("prices", Price.class);
  private static final Mailbox<Said, Said> DECIDE = Mailbox.of("decide", Said.class, Said.class);

  /** Shows a price, and buys at it once two people have agreed. */
  @Workflow
  public static String agree(Flow flow, Said buyer) {
    var price = flow.read(PRICES.at(flow.id()));
    flow.publish(price);
    var first = flow.receive(DECIDE).body().text();
    var second = flow.receive(DECIDE).body().text();
    return first + " " + second + " at " + price.amount();
  }
}
