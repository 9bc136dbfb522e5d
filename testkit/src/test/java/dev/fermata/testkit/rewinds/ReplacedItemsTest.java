package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Orders.OPEN;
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

/** A loop's sleep belongs to its item: a new item takes it anew, and an old one does not. */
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
    assertThat(bank.requests()).containsExactly(new Ask("a"));

    cluster.skip(ofMinutes(5));
    assertThat(bank.requests()).containsExactly(new Ask("a"), new Ask("b"));
    run.committed();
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
    assertThat(bank.requests()).contains(new Ask("c")).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @FieldSource("WAYS")
  @ValueSource(strings = "spawn")
  void anItemThatHasChangedOrMovedUpDoesNotSleepAgain(String way) {
    var run = start("paysEach", way, "a", "b");
    Runnable change =
        () -> {
          cluster.take(OPEN, order("a", 1), 1);
          replace(order("b", 1), order("b", 2));
        };
    rewind(run, change);

    assertThat(run.isRunning()).isFalse();
    assertThat(bank.requests()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"within", "after"})
  void aNewItemChangesTheWinnerOfNoRace(String way) {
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
