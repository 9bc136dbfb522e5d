package dev.fermata.verification.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.stubs.Clock;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Window;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class MarketTest {
  private static final URI NOBODY = URI.create("http://127.0.0.1:1");

  /** A later one could begin after the run had waited for all that was open. */
  @Test
  void noPurchaseBeginsOnceTheTradingHasBeenEnded() throws InterruptedException {
    var history = new CopyOnWriteArrayList<Event>();
    try (var driver = new Driver(List.of(NOBODY), 1, Clock.LOCAL, history::add)) {
      var trader = new CompletableFuture<Thread>();
      var trading =
          Market.enter(driver, "market", Traffic.STANDARD, 1)
              .trade(
                  2,
                  new Window(Clock.LOCAL.now(), Long.MAX_VALUE),
                  0,
                  purchase -> {
                    trader.complete(Thread.currentThread());
                    return purchase;
                  });
      var thread = Await.join(trader);
      Await.require(
          "a pause between two purchases", () -> thread.getState() == Thread.State.TIMED_WAITING);

      trading.complete(null);
      var begun = List.copyOf(history);
      thread.join();

      assertThat(history).isNotEmpty().isEqualTo(begun);
    }
  }
}
