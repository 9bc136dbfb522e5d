package dev.fermata.testkit.ordered;

import static dev.fermata.testkit.ordered.LookUps.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.ordered.LookUps.Order;
import org.junit.jupiter.api.Test;

class LookUpTest {
  @Test
  void aDeliveryIsBookedAlthoughARivalHasChangedTheOrderThatItFound() {
    var cluster = TestCluster.of(LookUps.class);
    var gate = cluster.stub(LookUps.CHECK, Order.class);
    cluster.put(ORDERS.at("b3"), new Order("S-1", 0));
    var slow = cluster.start("receive", new Order("S-1", 1));
    var slowCheck = gate.next();
    var quick = cluster.start("receive", new Order("S-1", 2));
    gate.next().answer(new Order("", 0));
    quick.committed();

    slowCheck.answer(new Order("", 0));

    slow.committed();
    assertThat(cluster.readAll(ORDERS.at("b3")).getFirst().tuple()).isEqualTo(new Order("S-1", 3));
  }
}
