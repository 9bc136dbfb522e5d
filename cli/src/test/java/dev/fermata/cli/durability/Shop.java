package dev.fermata.cli.durability;

import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Setup;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/** Three nodes on which purchases go on until they are told to end. */
final class Shop implements AutoCloseable {
  private static final int RATE = 60;
  private static final int RETRIES = 100;

  final Rig rig;
  private final int rate;
  private final Market market;
  private final AtomicLong commits = new AtomicLong();
  private final CompletableFuture<Void> trading;

  Shop(Path scratch, Traffic traffic, String... nodeFlags) throws IOException {
    this(Setup.local(scratch).with(plan -> plan.nodeFlags(List.of(nodeFlags))), traffic, RATE);
  }

  /**
   * @param rate purchases a second
   */
  Shop(Setup setup, Traffic traffic, int rate) throws IOException {
    this.rate = rate;
    rig = Rig.start(setup.with(plan -> plan.shards(4)), Example.TIDEWELL);
    traffic.tune(rig.stubs());
    market = Market.open(rig.driver(), rig.phase(), traffic, 1);
    market.onCommit((_, _) -> commits.incrementAndGet());
    var always = new Window(rig.now(), Long.MAX_VALUE);
    trading = market.trade(rate, always, RETRIES, UnaryOperator.identity());
  }

  void tradeSome() {
    Await.follow("purchases to commit", commits::get, commits.get() + 2L * rate);
  }

  History end() throws IOException {
    trading.complete(null);
    return rig.endPhase(market.seededChannels());
  }

  @Override
  public void close() {
    trading.complete(null);
    rig.close();
  }
}
