package dev.fermata.benchmarks.distributed;

import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Driver;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Window;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One machine's part of a load. All shares trade in one market, and are given the rates and sizes
 * of the whole. They start together, because each waits for the same stocking transactions.
 */
public final class LoadShare {
  private static final Duration RAMP_STEP = Duration.ofSeconds(2);

  /**
   * Time for the other shares to see their last outcomes, so that the final read meets no open
   * work.
   */
  private static final Duration STRAGGLERS = Duration.ofSeconds(2);

  /** Share {@code index}, counted from 0, of {@code count}. */
  public record Part(int index, int count) {
    public Part {
      if (index < 0 || index >= count) {
        throw new IllegalArgumentException("Shares are counted from 0, so 0/4 to 3/4 are four.");
      }
    }
  }

  private final Driver driver;
  private final Traffic traffic;
  private final Part part;
  private final Market market;

  public LoadShare(Driver driver, String market, Traffic traffic, Part part, long seed) {
    this.driver = driver;
    this.traffic = traffic;
    this.part = part;
    this.market = Market.open(driver, market, traffic, seed);
  }

  /**
   * Climbs to each rate in turn and holds it. Each hold is a window of the history. The climb gives
   * the nodes' compilers time, and is checked but not timed.
   */
  public void trade(List<Double> rates, Duration ramp, Duration hold, BooleanSupplier saturated) {
    long at = driver.clock().now();
    double from = 0;
    for (double rate : rates) {
      long steps = ramp.dividedBy(RAMP_STEP);
      for (int step = 1; step <= steps; step++) {
        at = trade(from + (rate - from) * step / steps, at, RAMP_STEP);
      }
      long due = at + traffic.approvalMillis() * 1000;
      driver.record(new Window(due, due + Await.micros(hold)));
      at = trade(rate, at, hold);
      from = rate;
      if (saturated.getAsBoolean()) {
        break;
      }
    }
    close();
  }

  /**
   * Submits purchases whose approvals have no due time, so that stubs which hold answers hold these
   * until they are released, and waits for their outcomes.
   */
  public void crowd(int size, double rate, Predicate<String> fitsId) {
    var ids = Stream.generate(market::nextId).filter(fitsId).iterator();
    long start = driver.clock().now();
    var outcomes = Stream.<CompletableFuture<?>>builder();
    for (int n = part.index(); n < size; n += part.count()) {
      driver.clock().sleepUntil(start + (long) (n * 1e6 / rate));
      outcomes.add(driver.run(ids.next(), Purchase.TYPE, market.nextPurchase()));
    }
    outcomes.build().forEach(CompletableFuture::join);
    close();
  }

  private long trade(double rate, long from, Duration time) {
    var window = new Window(from, from + Await.micros(time));
    market.trade(rate / part.count(), window).join();
    return window.endedAt();
  }

  private void close() {
    driver.drain(Await.AMPLE);
    Await.sleep(STRAGGLERS);
    var _ = market.seededChannels().audit(part.index(), part.count());
  }
}
