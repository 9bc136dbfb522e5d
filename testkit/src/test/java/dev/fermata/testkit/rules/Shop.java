package dev.fermata.testkit.rules;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Pattern;

/** The records, channels and services of this package's programs. */
final class Shop {
  record Unit() {}

  record Price(long cents) {}

  record Text(String text) {}

  static final Unit UNIT = new Unit();
  static final Text YES = new Text("yes");

  static final Channels<Price> PRICES = Channels.named("prices", Price.class);
  static final Channel<Price> PRICE = PRICES.at("lamp");
  static final Channel<Price> ORDERS = Channels.named("orders", Price.class).at("lamp");
  static final Channels<Unit> STOCK = Channels.named("stock", Unit.class).asStock();
  static final Channel<Unit> LAMPS = STOCK.at("lamp");

  /** A worker can guess a match of this pattern. */
  static final Pattern<Unit> A_LAMP = LAMPS.exactly(UNIT);

  static final Channel<Text> APPROVALS = Channels.named("approvals", Text.class).at("lamp");
  static final Mailbox<Text, Text> INBOX = Mailbox.of("inbox", Text.class, Text.class);

  static final Operation<Text, Text> QUOTE =
      Operation.<Text, Text>of("shop", "quote", Text.class).question().keyed();
  static final Operation<Text, Text> TELL =
      Operation.<Text, Text>of("shop", "tell", Text.class).keyed();

  private Shop() {}
}
