package dev.fermata.testkit.conflicts;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.List;

/** Pays for each line of a cart in two rounds, whatever its quantity, and checks the receipts. */
final class Lines {
  record Line(String item, int quantity) {}

  record Cart(List<Line> lines, int number) {}

  record Ask(String text, long number) {}

  static final Channel<Cart> CART = Channels.named("cart", Cart.class).at("");
  static final Operation<Ask, Ask> QUOTE = Operation.of("shop", "quote", Ask.class).question();
  static final Operation<Ask, Ask> SIGN = Operation.of("boss", "sign", Ask.class).question();
  static final Operation<Ask, Ask> PAY = Operation.of("bank", "pay", Ask.class);

  private Lines() {}

  @Workflow
  static void order(Flow flow, Ask unused) {
    var cart = flow.read(CART);
    var lines = cart.lines();
    flow.call(SIGN, new Ask("0", cart.number()));
    flow.forkEach(lines, (branch, line) -> pay(branch, "deposit ", line, lines)).join();
    flow.call(SIGN, new Ask("1", cart.number()));
    flow.forkEach(lines, (branch, line) -> pay(branch, "rest ", line, lines)).join();
    flow.call(SIGN, new Ask("2", cart.number()));
    flow.put(CART, cart);
  }

  private static boolean pay(Flow flow, String round, Line line, List<Line> lines) {
    var payment = new Ask(round + line.item(), flow.random(1_000_000_000));
    flow.call(QUOTE, new Ask(round + line + lines, 0));
    if (!flow.call(PAY, payment).equals(payment)) {
      throw new IllegalStateException("wrong receipt");
    }
    return true;
  }
}
