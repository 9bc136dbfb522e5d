package dev.fermata.benchmarks.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {130, 290, 320, 345, 500, 1000})
  void eightTrialsFindACapacityNearTheFirstRate(double capacity) {
    var search = new Search(320);
    double highest = 0;
    int trials = 0;
    for (; !search.isDone(); trials++) {
      boolean sustained = search.next() <= capacity;
      highest = sustained ? Math.max(highest, search.next()) : highest;
      search.learn(sustained);
    }
    assertThat(highest).isBetween(capacity / 1.07, capacity);
    assertThat(trials).isLessThanOrEqualTo(8);
  }
}
