package dev.fermata.testkit;

import static dev.fermata.testkit.Orders.APPROVE;
import static dev.fermata.testkit.Orders.CHARGE;
import static dev.fermata.testkit.Orders.GO;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.testkit.Orders.Charge;
import java.util.List;

/**
 * Pays for a cart in two rounds. Its versions fork other lambdas of this class, just as if a fix
 * had added or removed one above them.
 */
final class Instalments {
  record Cart(String items) {}

  static final Channel<Cart> CART = Channels.named("carts", Cart.class).at("k");

  private Instalments() {}

  static void run(Flow flow, int firstLambda) {
    var cart = flow.read(CART).items();
    var items = List.of(cart.split(""));
    flow.forkEach(items, lambda(firstLambda, "deposit ", cart)).join();
    flow.forkEach(items, lambda(firstLambda + 1, "rest ", cart)).join();
    flow.take(GO.at("k"));
  }

  private static Fork.Each<String, String> lambda(int number, String round, String cart) {
    return switch (number) {
      case 0 -> (branch, item) -> pay(branch, round + item, cart);
      case 1 -> (branch, item) -> pay(branch, round + item, cart);
      default -> (branch, item) -> pay(branch, round + item, cart);
    };
  }

  private static String pay(Flow branch, String what, String cart) {
    var charge = new Charge(what, branch.random(1_000_000_000));
    branch.call(APPROVE, new Charge(what + " of " + cart, 0));
    if (!branch.call(CHARGE, charge).equals(charge)) {
      throw new IllegalStateException("wrong receipt");
    }
    return what;
  }
}
