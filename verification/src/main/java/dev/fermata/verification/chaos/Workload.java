package dev.fermata.verification.chaos;

import static dev.fermata.verification.driver.Market.PLENTY;

import dev.fermata.stubs.Behaviour;
import dev.fermata.stubs.Behaviour.Delivery;
import dev.fermata.stubs.Due;
import dev.fermata.stubs.Service;
import dev.fermata.stubs.Stubs;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Driver;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Purchase.Line;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.SeededChannels;
import dev.fermata.verification.driver.SeededChannels.Put;
import dev.fermata.verification.driver.Status;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Placement;
import dev.fermata.verification.history.Event.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The load of a fault test: every kind of request, at arrivals that ignore the cluster's state. In
 * one market nothing runs out. In two small ones supply stays below demand, so purchases compete
 * for the last unit or the last cent.
 */
final class Workload {
  private static final long APPROVAL_MILLIS = 500;
  private static final Traffic LARGE = traffic(300, 3);
  private static final Traffic SMALL = traffic(6, 2);
  private static final Behaviour SUPPLIER =
      Behaviour.PROMPT.after(LARGE.stubMillis()).failing(0.01).dropping(0.01);

  private static final double SUPPLY_OVER_DEMAND = 0.6;
  private static final double CANCELLED_SHARE = 0.05;
  private static final int MAX_CENTS_MOVED = 20_000;

  private final Driver driver;
  private final Stubs stubs;
  private final SplittableRandom random;
  private final Market rich;
  private final Market scarce;
  private final Market poor;
  private final Queue<String> ended = new ConcurrentLinkedQueue<>();
  private CompletableFuture<Void> arrivals = CompletableFuture.completedFuture(null);
  private volatile boolean stopped;
  private volatile String latestWorker = "";
  private long purchases;

  Workload(Rig rig, long seed) {
    this.driver = rig.driver();
    this.stubs = rig.stubs();
    this.random = new SplittableRandom(seed);
    this.rich = Market.open(driver, rig.phase() + "r", LARGE, random.nextLong());
    this.scarce = Market.open(driver, rig.phase() + "s", SMALL, random.nextLong(), 10, PLENTY);
    this.poor = Market.open(driver, rig.phase() + "p", SMALL, random.nextLong(), PLENTY, 50_000);
    LARGE.tune(stubs);
  }

  private static Traffic traffic(int keys, int maxLines) {
    return new Traffic(keys, 0.99, 0.8, 2, 6, 1, maxLines, 0, APPROVAL_MILLIS, 30, 16, 0.03);
  }

  void start(double purchasesPerSecond) {
    arrivals =
        CompletableFuture.runAsync(
            () -> arriveAt(purchasesPerSecond),
            task -> Thread.ofPlatform().daemon().name("workload").start(task));
  }

  /** Ends the arrivals, and returns how many purchases there were. */
  long stop() {
    stopped = true;
    Await.join(arrivals);
    return purchases;
  }

  /** One snapshot over what a purchase changes together, so that half a commit would show. */
  List<Query> snapshotQueries(RandomGenerator chance) {
    if (chance.nextInt(20) == 0) {
      return List.of(Query.all("stock", null), Query.all("escrow", null));
    }
    int hot = chance.nextInt(SMALL.keys());
    int cold = chance.nextInt(LARGE.keys() / 2, LARGE.keys());
    return List.of(
        Query.all("stock", rich.item(hot)),
        Query.all("escrow", rich.buyer(hot)),
        Query.all("stock", scarce.item(hot)),
        Query.all("escrow", poor.buyer(hot)),
        Query.all("stock", rich.item(cold)),
        Query.all("reservations", rich.item(cold)));
  }

  /** Asks for every outcome again, since nothing else would show that a fault has undone an ack. */
  void askOutcomesAgain() {
    var ids = List.copyOf(ended);
    var _ = Await.askEach(ids, driver::await);
    var keys = new ArrayList<>(keys(rich, LARGE));
    keys.addAll(keys(scarce, SMALL));
    keys.addAll(keys(poor, SMALL));
    place(keys, false);
    place(ids, true);
  }

  String latestWorker() {
    return latestWorker;
  }

  SeededChannels[] books() {
    return new SeededChannels[] {
      rich.seededChannels(), scarce.seededChannels(), poor.seededChannels()
    };
  }

  private void arriveAt(double rate) {
    for (long at = driver.clock().now(); !stopped; purchases++) {
      at += (long) (random.nextExponential() * 1e6 / rate);
      driver.clock().sleepUntil(at);
      Await.require("the cluster to finish what it has", () -> !driver.isFull());
      stubs.behave(
          Service.SUPPLIER, SUPPLIER.by(happens(0.2) ? Delivery.CALLBACK : Delivery.DIRECT));
      switch (random.nextInt(10)) {
        case 0 -> {
          purchase(scarce, at);
          supply(scarce, (_, line) -> new Put("stock", line.item(), Map.of(), line.quantity()));
        }
        case 1 -> {
          purchase(poor, at);
          supply(
              poor,
              (buyer, line) -> new Put("escrow", buyer, Map.of(), line.quantity() * line.price()));
          transfer();
        }
        default -> purchase(rich, at);
      }
    }
  }

  private void purchase(Market market, long at) {
    var id = Due.stamp(market.nextId(), at + APPROVAL_MILLIS * 1000);
    var purchase = vary(market.nextPurchase());
    if (happens(CANCELLED_SHARE)) {
      // Around the time of the approval, so that the cancel races the commit.
      long afterMillis = APPROVAL_MILLIS + random.nextLong(-100, 20);
      var later = CompletableFuture.delayedExecutor(afterMillis, TimeUnit.MILLISECONDS);
      var accepted = driver.submit(id, Purchase.TYPE, purchase);
      var _ = accepted.thenComposeAsync(_ -> driver.cancel(id), later);
      follow(accepted.thenCompose(_ -> driver.await(id)));
    } else {
      var outcome = driver.run(id, Purchase.TYPE, purchase);
      var _ = outcome.thenAccept(status -> latestWorker = status.worker());
      follow(outcome);
    }
  }

  private Purchase vary(Purchase usual) {
    return switch (random.nextInt(10)) {
      case 0 -> usual.negotiating(40, 10);
      case 1 -> usual.quoting(1, Duration.ofDays(1));
      case 2 -> usual.quoting(0, Duration.ofSeconds(1));
      case 3, 4 -> usual.reserving();
      default -> usual;
    };
  }

  /** Supplies what an imaginary purchase would use, which has the skew of the real demand. */
  private void supply(Market market, BiFunction<String, Line, Put> need) {
    if (happens(SUPPLY_OVER_DEMAND)) {
      var wish = market.nextPurchase();
      var puts = wish.lines().stream().map(line -> need.apply(wish.buyer(), line)).toList();
      follow(driver.transact(market.nextId(), Map.of("put", puts)));
    }
  }

  private void transfer() {
    long cents = random.nextLong(1, MAX_CENTS_MOVED);
    var take =
        Map.of("channel", "escrow", "key", poor.nextBuyer(), "match", Map.of(), "count", cents);
    var put = new Put("escrow", poor.nextBuyer(), Map.of(), cents);
    follow(driver.transact(poor.nextId(), Map.of("take", List.of(take), "put", List.of(put))));
  }

  private void follow(CompletableFuture<Status> outcome) {
    var _ = outcome.thenAccept(status -> ended.add(status.id()));
  }

  private boolean happens(double chance) {
    return random.nextDouble() < chance;
  }

  private static List<String> keys(Market market, Traffic traffic) {
    return IntStream.range(0, traffic.keys())
        .boxed()
        .flatMap(rank -> List.of(market.item(rank), market.buyer(rank)).stream())
        .toList();
  }

  private void place(List<String> names, boolean homes) {
    var path = "/v1/placement?" + (homes ? "workflow=" : "key=");
    var places = Await.askEach(names, name -> driver.get(path + name));
    for (int i = 0; i < names.size(); i++) {
      driver.record(new Placement(homes, names.get(i), places.get(i).path("shard").asInt()));
    }
  }
}
