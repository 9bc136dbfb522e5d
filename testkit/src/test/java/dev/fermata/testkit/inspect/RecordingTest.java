package dev.fermata.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.testkit.Recording;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.inspect.Wares.Job;
import dev.fermata.testkit.inspect.Wares.Ticket;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordingTest {
  private static Recording sale;

  @BeforeAll
  static void record(@TempDir Path folder) throws IOException {
    var cluster = TestCluster.of(Shop.class);
    cluster.put(Wares.TICKETS.at("a"), new Ticket(7));
    var till = cluster.stub(Wares.PRICE, Job.class).answer(_ -> new Ticket(950));
    cluster.start("sell", new Job(1)).committed().recording().write(folder.resolve("sale"));
    sale = Recording.read(folder.resolve("sale"));
    assertThat(till.requests()).hasSize(1);
  }

  @Test
  void codeThatBehavesTheSameReplays() {
    sale.replaysWith(Shop.class);
    sale.replaysWith(Tidied.class);
  }

  @Test
  void anotherRequestIsFoundWithItsLine() {
    assertThatThrownBy(() -> sale.replaysWith(AsksForMore.class))
        .hasMessageContainingAll("event 1", "call(price)", "AsksForMore.java:");
  }

  @Test
  void otherEffectsAreFoundThoughTheJournalHasNone() {
    assertThatThrownBy(() -> sale.replaysWith(PutsElsewhere.class))
        .hasMessageContaining("+1 × {\"number\":7} on sold/b");
  }

  @Test
  void otherCallsAndStartsAfterTheCommitAreFound() {
    var cluster = TestCluster.of(Orders.class);
    cluster.stub(Wares.PRICE, Job.class).answer(_ -> new Ticket(950));
    var order = cluster.start("order", new Job(1)).committed().recording();

    order.replaysWith(Orders.class);
    assertThatThrownBy(() -> order.replaysWith(OrdersChargeMore.class))
        .hasMessageContaining("It stages the call till/price {\"size\":9}");
    assertThatThrownBy(() -> order.replaysWith(OrdersChargeTwice.class))
        .hasMessageContaining("It stages the call till/price {\"size\":2}");
    assertThatThrownBy(() -> order.replaysWith(OrdersShipNothing.class))
        .hasMessageContaining("It no longer stages the start of ship");
  }

  @Test
  void anotherRequestIsFoundThoughTheCallIsStillOpen() {
    var cluster = TestCluster.of(Orders.class);
    var till = cluster.stub(Wares.PRICE, Job.class);
    var run = cluster.start("order", new Job(1));
    var _ = till.next();
    var order = run.recording();

    order.replaysWith(Orders.class);
    assertThatThrownBy(() -> order.replaysWith(OrdersAskForMore.class))
        .hasMessageContainingAll("call till/price {\"size\":9}", "OrdersAskForMore.java:");
  }

  @Test
  void anotherEndingIsFound() {
    assertThatThrownBy(() -> sale.replaysWith(ReturnsOther.class))
        .hasMessageContainingAll("950", "951");
    assertThatThrownBy(() -> sale.replaysWith(GivesUp.class))
        .hasMessageContaining("After 1 of the journal's 3 events, it aborts as 'closed'");
  }
}
