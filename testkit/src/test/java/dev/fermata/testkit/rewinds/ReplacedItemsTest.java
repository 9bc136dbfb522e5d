package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Orders.OPEN;
import static dev.fermata.testkit.rewinds.Outcomes.assertConflict;
import static dev.fermata.testkit.rewinds.Outcomes.assertWaits;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.rewinds.Orders.Ask;
import dev.fermata.testkit.rewinds.Orders.Order;
import dev.fermata.testkit.rewinds.Orders.Way;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A loop whose list has changed takes its sleeps anew, whatever its shape. */
@ParameterizedClass(name = "with checkpoints: {0}")
@ValueSource(booleans = {false, true})
class ReplacedItemsTest {
  static final String[] WAYS = {"list", "map", "queue", "nested", "clock", "fork"};

  private final TestCluster cluster;
  private final Stub<Ask, Ask> bank;
  private final Stub<Ask, Ask> gate;

  ReplacedItemsTest(boolean checkpoints) {
    cluster =
        checkpoints
            ? TestCluster.resumingAtEveryWait(Rounds.class, Orders.class)
            : TestCluster.of(Rounds.class, Orders.class);
    bank = cluster.stub(Orders.PAY, Ask.class).answer(ask -> ask);
    gate = cluster.stub(Orders.GATE, Ask.class);
  }

  @ParameterizedTest
  @FieldSource("WAYS")
  void anItemInThePlaceOfAnotherTakesItsWholeSleep(String way) {
    var run = start("paysEach", way, "a");
    rewind(run, () -> replace(order("a", 1), order("b", 1)));
    cluster.skip(ofMinutes(57));
    assertWaits(run);

    cluster.skip(ofMinutes(5));
    assertThat(run.status().hasPaused()).isTrue();
    assertConflict(run, "\"a\"");
    assertThat(bank.requests()).containsExactly(new Ask("a"));
  }

  /** The workflow may notice each change only when a sleep ends. */
  @ParameterizedTest
  @FieldSource("WAYS")
  void soDoesEachOneThatComesDuringASleep(String way) {
    gate.answer(ask -> ask);
    var run = start("paysEach", way, "a");
    cluster.skip(ofMinutes(50));
    replace(order("a", 1), order("b", 1));
    cluster.skip(ofMinutes(50));
    cluster.failOver();
    replace(order("b", 1), order("c", 1));
    cluster.skip(ofMinutes(59));
    assertThat(bank.requests()).doesNotContain(new Ask("c"));

    run.committed();
    assertThat(bank.requests()).containsExactly(new Ask("c"));
  }

  @ParameterizedTest
  @FieldSource("WAYS")
  @ValueSource(strings = "spawn")
  void anItemThatHasChangedSleepsAgainAndIsNotPaidAgain(String way) {
    var run = start("paysEach", way, "a", "b");
    rewind(run, () -> replace(order("b", 1), order("b", 2)));

    cluster.skip(ofMinutes(57));
    assertWaits(run);
    run.committed();
    assertThat(bank.requests()).hasSize(2);
  }

  @ParameterizedTest
  @FieldSource("WAYS")
  @ValueSource(strings = "spawn")
  void aRunThatReturnsWithoutAnItemThatWasPaidIsAConflict(String way) {
    var run = start("paysEach", way, "a", "b");
    rewind(run, () -> cluster.take(OPEN, order("a", 1), 1));

    assertConflict(run, "\"a\"");
    assertThat(bank.requests()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"within", "after"})
  void aNewItemLeavesARaceItsWinner(String way) {
    var shop = cluster.stub(Orders.ASK, Ask.class);
    var run = start("races", way, "a");
    var late = shop.next();
    cluster.skip(ofMinutes(70));
    late.answer(new Ask("late"));
    rewind(run, () -> replace(order("a", 1), order("b", 1)));
    run.committed();

    assertThat(bank.requests()).containsExactly(new Ask("fallback"));
  }

  private Run start(String type, String way, String... ids) {
    for (var id : ids) {
      cluster.put(OPEN, order(id, 1));
    }
    return cluster.start(type, new Way(way));
  }

  private void rewind(Run run, Runnable change) {
    var held = gate.next();
    cluster.skip(ofMinutes(200));
    change.run();
    held.answer(new Ask(""));
    cluster.skip(ofMinutes(1));
    cluster.failOver();
    assertThat(run.status().getRewinds()).isPositive();
  }

  private void replace(Order old, Order fresh) {
    cluster.take(OPEN, old, 1);
    cluster.put(OPEN, fresh);
  }

  private static Order order(String id, int version) {
    return new Order(id, "new", "Monday", version);
  }
}
