package dev.fermata.verification.driver;

import dev.fermata.stubs.Due;
import dev.fermata.verification.driver.Purchase.Line;
import dev.fermata.verification.history.Event.Query;
import dev.fermata.verification.history.Event.Submission;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.Json;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A set of skewed items and buyers, and an open-loop load of purchases among them. Its keys and ids
 * begin with its name, so that many markets can share a cluster. One thread at a time may draw from
 * it.
 */
public final class Market {
  /** Stock and escrow that no run can use up. */
  public static final long PLENTY = 1_000_000_000_000L;

  private static final int MAX_UNITS = 5;
  private static final int LOWEST_PRICE = 100;
  private static final int HIGHEST_PRICE = 5000;

  private final Driver driver;
  private final String name;
  private final Traffic traffic;
  private final SplittableRandom random;
  private final Zipf items;
  private final Zipf buyers;
  private final SeededChannels seededChannels;

  /** Tells this driver's orders from those of others in the same market. */
  private final String trader;

  private volatile BiConsumer<Purchase, Status> onCommit = (_, _) -> {};
  private volatile @Nullable LongConsumer onRefusedRead;
  private boolean timesIds;
  private volatile boolean namesFlows;
  private long orders;

  private Market(Driver driver, String name, Traffic traffic, long seed) {
    this.driver = driver;
    this.name = name;
    this.traffic = traffic;
    this.random = new SplittableRandom(seed);
    this.items = new Zipf(traffic.keys(), traffic.itemSkew());
    this.buyers = new Zipf(traffic.keys(), traffic.buyerSkew());
    this.seededChannels = new SeededChannels(driver, name);
    this.trader = Integer.toString(random.nextInt(Integer.MAX_VALUE), Character.MAX_RADIX);
  }

  /** Opens a market in which nothing runs out. */
  public static Market open(Driver driver, String name, Traffic traffic, long seed) {
    return open(driver, name, traffic, seed, PLENTY, PLENTY);
  }

  /** Stocks each item and funds each buyer, unless a driver of the same market has done so. */
  public static Market open(
      Driver driver, String name, Traffic traffic, long seed, long units, long cents) {
    var market = new Market(driver, name, traffic, seed);
    market.seededChannels.stock(
        IntStream.range(0, traffic.keys()).mapToObj(market::item).toList(), units);
    market.seededChannels.fund(
        IntStream.range(0, traffic.keys()).mapToObj(market::buyer).toList(), cents);
    return market;
  }

  /** Trades in a market that is open already, or in a system that keeps no books. */
  public static Market enter(Driver driver, String name, Traffic traffic, long seed) {
    return new Market(driver, name, traffic, seed);
  }

  public SeededChannels seededChannels() {
    return seededChannels;
  }

  /** Says what follows each traded purchase that commits. It runs on an event loop. */
  public void onCommit(BiConsumer<Purchase, Status> next) {
    onCommit = next;
  }

  /** From now on a refused read is not tried again. The listener is told when it was due. */
  public void dropRefusedReads(LongConsumer listener) {
    onRefusedRead = listener;
  }

  /** Gives traded purchases ids that the cluster can forget. Only one market may do that. */
  public void useTimedIds() {
    timesIds = true;
  }

  /** From now on each traded purchase names its first item as its flow. */
  public void nameFlows() {
    namesFlows = true;
  }

  public String nextId() {
    return name + "-" + trader + "-" + orders++;
  }

  public String nextBuyer() {
    return buyer(buyers.draw(random));
  }

  public Purchase nextPurchase() {
    var lines =
        IntStream.generate(() -> items.draw(random))
            .distinct()
            .limit(random.nextInt(traffic.maxLines()) + 1)
            .mapToObj(
                rank ->
                    new Line(
                        item(rank),
                        random.nextInt(MAX_UNITS) + 1,
                        random.nextInt(LOWEST_PRICE, HIGHEST_PRICE)))
            .toList();
    int suppliers = random.nextInt(traffic.fewestSuppliers(), traffic.maxSuppliers() + 1);
    return Purchase.of(nextBuyer(), lines, Purchase.suppliers(suppliers, traffic.onceSuppliers()));
  }

  /** Trades in the background; a purchase that is refused is not tried again. */
  public CompletableFuture<Void> trade(double rate, Window time) {
    return trade(rate, time, 0, UnaryOperator.identity());
  }

  /**
   * Trades in the background, at Poisson arrivals that wait for nothing. Each request is recorded
   * as begun when it was due, so a driver that falls behind shows as latency, and hides none.
   * Completing the future ends the trading early: once that has returned, nothing more begins.
   */
  public CompletableFuture<Void> trade(
      double rate, Window time, int retries, UnaryOperator<Purchase> vary) {
    var done = new Trading();
    double meanGapMicros = 1e6 / (rate * (1 + traffic.reads()));
    return done.completeAsync(
        () -> {
          double at = time.beganAt() + random.nextExponential() * meanGapMicros;
          while (at < time.endedAt() && !done.isDone()) {
            driver.clock().sleepUntil((long) at);
            Await.require("the cluster to finish what it has", () -> !driver.isFull());
            long due = (long) at;
            done.unlessEnded(() -> arrive(due, retries, vary));
            at += random.nextExponential() * meanGapMicros;
          }
          return null;
        },
        task -> Thread.ofPlatform().daemon().name("market").start(task));
  }

  private void arrive(long at, int retries, UnaryOperator<Purchase> vary) {
    if (random.nextDouble(1 + traffic.reads()) < 1) {
      long dueAt = at + traffic.approvalMillis() * 1000;
      var id = timesIds ? Due.timed(orders++, dueAt) : Due.stamp(nextId(), dueAt);
      var purchase = vary.apply(nextPurchase());
      var input = Json.write(purchase);
      var flow = namesFlows ? purchase.lines().getFirst().item() : null;
      var _ =
          driver
              .offer(new Submission(id, Purchase.TYPE, input, at), flow, retries)
              .thenAccept(
                  ended ->
                      ended
                          .filter(Status::isCommitted)
                          .ifPresent(order -> onCommit.accept(purchase, order)));
    } else {
      read(at);
    }
  }

  private void read(long at) {
    var stock = Query.all("stock", item(items.draw(random)));
    var queries = List.of(stock, Query.all("escrow", nextBuyer()));
    var refused = onRefusedRead;
    if (refused == null) {
      var _ = driver.read(queries, at);
    } else {
      var _ =
          driver
              .offerRead(queries, at)
              .thenAccept(read -> read.ifPresentOrElse(_ -> {}, () -> refused.accept(at)));
    }
  }

  /** The item of this rank; 0 is the hottest. */
  public String item(int rank) {
    return name + "-i" + rank;
  }

  /** The buyer of this rank; 0 is the busiest. */
  public String buyer(int rank) {
    return name + "-b" + rank;
  }

  /** Its end never overlaps an arrival, so whoever ends it can then wait for all that has begun. */
  private static final class Trading extends CompletableFuture<Void> {
    @Override
    public synchronized boolean complete(Void nothing) {
      return super.complete(null);
    }

    synchronized void unlessEnded(Runnable arrival) {
      if (!isDone()) {
        arrival.run();
      }
    }
  }
}
