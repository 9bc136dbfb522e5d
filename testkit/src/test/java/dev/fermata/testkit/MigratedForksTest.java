package dev.fermata.testkit;

import static dev.fermata.testkit.Instalments.CART;
import static dev.fermata.testkit.Orders.APPROVE;
import static dev.fermata.testkit.Orders.CHARGE;
import static dev.fermata.testkit.Orders.GO;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Instalments.Cart;
import dev.fermata.testkit.Orders.Charge;
import dev.fermata.testkit.Orders.Order;
import dev.fermata.testkit.Orders.Plan;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forks keep their draws in a rewind, though a migration has given their lambdas other names. */
class MigratedForksTest {
  /** Each word is the next cart, or a migration that adds (+) or removes (-) a lambda. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "abc + cba",
        "abc + nabc",
        "abc - bca",
        "abc ac + cba",
        "abc c - bca",
        "abc + cb - nbca"
      })
  void noItemIsPaidTwice(String story) {
    boolean addsFirst = story.replaceAll("[a-z ]", "").startsWith("+");
    var cluster = TestCluster.of(addsFirst ? FewerLambdas.class : MoreLambdas.class);
    var bank = cluster.stub(CHARGE, Charge.class).answer(charge -> charge);
    cluster.stub(APPROVE, Charge.class).answer(charge -> charge);
    var words = story.split(" ", -1);
    var cart = new Cart(words[0]);
    cluster.put(CART, cart);
    var run = cluster.start("order", new Order("", 0));

    for (var word : words) {
      if (word.equals("+") || word.equals("-")) {
        cluster.redeploy(word.equals("+") ? MoreLambdas.class : FewerLambdas.class);
        run.migrate();
      } else if (!word.equals(cart.items())) {
        cluster.put(CART, new Cart(word));
        cluster.take(CART, cart, 1);
        cart = new Cart(word);
      }
      cluster.skip(Duration.ofMinutes(1));
      assertThat(bank.requests())
          .extracting(Charge::text)
          .contains("rest " + cart.items().charAt(0));
    }
    cluster.put(GO.at("k"), new Plan(0));

    run.committed();
    assertThat(bank.requests()).extracting(Charge::text).doesNotHaveDuplicates();
  }
}
