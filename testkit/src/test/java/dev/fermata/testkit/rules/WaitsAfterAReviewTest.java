package dev.fermata.testkit.rules;

import static dev.fermata.testkit.rules.Shop.PRICES;
import static dev.fermata.testkit.rules.Shop.YES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Workers;
import dev.fermata.testkit.rules.Shop.Price;
import dev.fermata.testkit.rules.Shop.Text;
import dev.fermata.testkit.rules.Waiters.Truck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A workflow that waits after a review wakes as soon as it can go on, and says why it waits. */
@ParameterizedClass
@EnumSource(Workers.class)
class WaitsAfterAReviewTest extends OnEachWorker {
  WaitsAfterAReviewTest(Workers workers) {
    super(workers, Waiters.class);
  }

  @Test
  void aLostTupleDoesNotCountAgainstTheNextWait() {
    cluster.put(Waiters.TRUCKS, new Truck("A", true));
    var run = start("deliver");
    replace(Waiters.TRUCKS, new Truck("A", true), new Truck("B", false));
    pass(10);

    cluster.put(Waiters.TRUCKS, new Truck("C", true));
    pass(2);

    assertThat(run.isRunning()).isFalse();
    assertThat(run.result(String.class)).isEqualTo("BC");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockedReplayEndsWhenTheOldTupleIsBack(boolean keepsTheNewOne) {
    cluster.put(PRICES.at("acme"), new Price(900));
    cluster.put(Waiters.PREFERRED, new Text("acme"));
    var run = start("order");
    replace(Waiters.PREFERRED, new Text("acme"), new Text("acne"));
    told.next().answer(YES);
    pass(10);
    assertThat(run.status().getWaitsBecause()).contains("acme", "preferred", "prices/acne");

    cluster.put(Waiters.PREFERRED, new Text("acme"));
    if (!keepsTheNewOne) {
      cluster.take(Waiters.PREFERRED, new Text("acne"), 1);
    }
    pass(10);

    assertThat(run.isRunning()).isFalse();
    assertThat(run.result(Long.class)).isEqualTo(900);
    assertThat(run.status().getWaitsBecause()).isEmpty();
  }
}
