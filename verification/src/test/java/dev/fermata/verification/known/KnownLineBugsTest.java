package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.Lines.Ask;
import dev.fermata.verification.known.Lines.Cart;
import dev.fermata.verification.known.Lines.Line;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KnownLineBugsTest {
  /**
   * Each cart but the last is replaced while the workflow waits for the signature of that place.
   */
  @Test
  @KnownBug(number = 1, failsWith = "what was paid")
  void aLineWhoseQuantityChangesIsPaidOnce() {
    String[] carts = {"a2 c1", "d1 c2", "b2 a2 c2", "d1 b2", "a2 c1 d1"};
    var signatures = "2100";
    var cluster = TestCluster.of(Lines.class);
    cluster.stub(Lines.QUOTE, Ask.class).answer(ask -> ask);
    var bank = cluster.stub(Lines.PAY, Ask.class).answer(ask -> ask);
    var boss = cluster.stub(Lines.SIGN, Ask.class);
    cluster.put(Lines.CART, cartOf(carts, 0));
    var _ = cluster.start("order", new Ask("", 0));

    for (int next = 1; next < carts.length; next++) {
      var awaited = new Ask(signatures.substring(next - 1, next), next - 1);
      var signature = boss.next();
      for (; !signature.request().equals(awaited); signature = boss.next()) {
        signature.answer(signature.request());
      }
      cluster.take(Lines.CART, cartOf(carts, next - 1), 1);
      cluster.put(Lines.CART, cartOf(carts, next));
      signature.answer(awaited);
    }
    boss.answer(ask -> ask);
    cluster.skip(Duration.ofMinutes(1));

    assertThat(bank.requests()).extracting(Ask::text).as("what was paid").doesNotHaveDuplicates();
  }

  /** Each word is an item and its quantity. */
  private static Cart cartOf(String[] carts, int number) {
    var words = Stream.of(carts[number].split(" ", -1));
    return new Cart(
        words.map(it -> new Line(it.substring(0, 1), Integer.parseInt(it.substring(1)))).toList(),
        number);
  }
}
