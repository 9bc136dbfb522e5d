package dev.fermata.verification.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.stubs.Clock;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Window;
import io.vertx.core.Vertx;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

class MarketTest {
  private static final URI NOBODY = URI.create("http://127.0.0.1:1");

  /** Each repeated one would add to the load, for as long as the load is too high. */
  @Test
  void refusedReadsCanBeCountedAndNotRepeated() {
    var vertx = Vertx.vertx();
    var asked = new LongAdder();
    var refused = new LongAdder();
    var overloaded =
        vertx
            .createHttpServer()
            .requestHandler(
                request -> {
                  asked.add(request.path().equals("/v1/reads") ? 1 : 0);
                  var _ = request.response().setStatusCode(429).end("{}");
                })
            .listen(0, "127.0.0.1")
            .await();
    var url = URI.create("http://127.0.0.1:" + overloaded.actualPort());
    try (var driver = new Driver(List.of(url), 1, Clock.LOCAL, _ -> {})) {
      var market = Market.enter(driver, "market", Traffic.STANDARD.withReads(10), 1);
      market.dropRefusedReads(_ -> refused.increment());

      var trading = market.trade(5, new Window(Clock.LOCAL.now(), Long.MAX_VALUE));
      Await.require("ten reads to be given up", () -> refused.sum() >= 10);
      trading.complete(null);

      assertThat(refused.sum()).isLessThanOrEqualTo(asked.sum());
    } finally {
      vertx.close().await();
    }
  }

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
