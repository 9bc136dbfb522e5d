package dev.fermata.testkit.conflicts;

import static dev.fermata.testkit.rewinds.Outcomes.assertConflict;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.conflicts.Lines.Ask;
import dev.fermata.testkit.conflicts.Lines.Cart;
import dev.fermata.testkit.conflicts.Lines.Line;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LinesTest {
  private final TestCluster cluster = TestCluster.of(Lines.class);
  private final Stub<Ask, Ask> bank = cluster.stub(Lines.PAY, Ask.class).answer(ask -> ask);

  @Test
  void aLineWhoseQuantityChangesIsPaidOnce() {
    order("2100", "a2 c1", "a1 c2", "a3 c2", "a3 c1", "a2 c1").committed();

    assertThat(bank.requests())
        .extracting(Ask::text)
        .containsExactlyInAnyOrder("deposit a", "deposit c", "rest a", "rest c");
  }

  @Test
  void aLineThatWasPaidAndIsReplacedIsAConflict() {
    assertConflict(order("2", "a2 c1", "d1 c2"), "deposit a");

    assertThat(bank.requests()).hasSize(4);
  }

  /**
   * Each cart but the last is replaced while the workflow waits for the signature of that place.
   */
  private Run order(String signatures, String... carts) {
    cluster.stub(Lines.QUOTE, Ask.class).answer(ask -> ask);
    var boss = cluster.stub(Lines.SIGN, Ask.class);
    cluster.put(Lines.CART, cartOf(carts, 0));
    var run = cluster.start("order", new Ask("", 0));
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
    return run;
  }

  /** Each word is an item and its quantity. */
  private static Cart cartOf(String[] carts, int number) {
    var words = Stream.of(carts[number].split(" ", -1));
    return new Cart(
        words.map(it -> new Line(it.substring(0, 1), Integer.parseInt(it.substring(1)))).toList(),
        number);
  }
}
