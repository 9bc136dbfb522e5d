package dev.fermata.benchmarks.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.fermata.verification.checker.Model;
import dev.fermata.verification.checker.WorkflowEffects;
import dev.fermata.verification.checker.WorkflowEffects.Delta;
import dev.fermata.verification.checker.WorkflowEvidence;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Driver;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.SeededChannels;
import dev.fermata.verification.driver.SeededChannels.Put;
import dev.fermata.verification.driver.Zipf;
import dev.fermata.verification.history.Event.Query;
import dev.fermata.verification.history.Event.Submission;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.plot.Latency;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * An open-loop load of requests other than purchases. Its clients send each refused request again
 * after a second, until it is answered.
 */
final class RequestLoad {
  enum Shape {
    /** Transfers between skewed accounts. */
    TRANSACTIONS,
    /** Four reads of all accounts for each transfer. Few of the reads are equal. */
    EVERY_KEY,
    /** Workflows that each start a child, which the client then waits for. */
    CHILDREN
  }

  private static final String RELAY = "relay";
  static final Map<String, Model> MODELS = Map.of(RELAY, RequestLoad::judgeRelay);

  private static final int ACCOUNTS = 20;
  private static final double SKEW = 0.99;
  private static final int READS_FOR_A_TRANSFER = 4;
  private static final int EMPTY_KEYS = 10_000;
  private static final long CHILD_POLL_MILLIS = 20;

  /** A request's times. It has not ended while {@code endedAt} is 0. */
  private static final class Visit {
    final long beganAt;
    volatile long endedAt;

    Visit(long beganAt) {
      this.beganAt = beganAt;
    }
  }

  final SeededChannels channels;
  private final Driver driver;
  private final String name;
  private final Shape shape;
  private final SplittableRandom random;
  private final Zipf ranks = new Zipf(ACCOUNTS, SKEW);
  private final Queue<Visit> visits = new ConcurrentLinkedQueue<>();
  private long requests;

  RequestLoad(Driver driver, String name, Shape shape, long seed) {
    this.driver = driver;
    this.name = name;
    this.shape = shape;
    this.random = new SplittableRandom(seed);
    this.channels = new SeededChannels(driver, name);
    channels.put(
        IntStream.range(0, ACCOUNTS)
            .mapToObj(rank -> new Put(name, account(rank), Map.of(), Market.PLENTY))
            .toList());
    IntStream.range(0, ACCOUNTS).forEach(rank -> channels.watch(name, account(rank)));
  }

  /** Sends requests at Poisson arrivals, from now until the returned task is run. */
  Runnable offer(double perSecond) {
    var stop = new CompletableFuture<Void>();
    var sender =
        CompletableFuture.runAsync(
            () -> {
              double at = driver.clock().now();
              for (; !stop.isDone(); at += random.nextExponential() * 1e6 / perSecond) {
                driver.clock().sleepUntil((long) at);
                Await.require("the cluster to finish what it has", () -> !driver.isFull());
                var visit = new Visit((long) at);
                visits.add(visit);
                var _ = send(visit.beganAt).thenRun(() -> visit.endedAt = driver.clock().now());
              }
            },
            task -> Thread.ofPlatform().daemon().name("requests").start(task));
    return () -> {
      stop.complete(null);
      sender.join();
      var _ = Await.until(Await.AMPLE, () -> visits.stream().allMatch(it -> it.endedAt > 0));
    };
  }

  /** The latency of the requests that began in the window. */
  Latency latency(Window window) {
    return Latency.of(
        visits.stream()
            .filter(visit -> window.contains(visit.beganAt))
            .mapToLong(it -> it.endedAt > 0 ? it.endedAt - it.beganAt : Latency.NEVER_MICROS));
  }

  private CompletableFuture<?> send(long at) {
    var id = name + "-" + requests++;
    return switch (shape) {
      case TRANSACTIONS -> transfer(id);
      case EVERY_KEY -> random.nextInt(READS_FOR_A_TRANSFER + 1) == 0 ? transfer(id) : readAll(at);
      case CHILDREN -> relay(id, at);
    };
  }

  private CompletableFuture<?> transfer(String id) {
    var from = account(ranks.draw(random));
    var take = Map.of("channel", name, "key", from, "match", Map.of(), "count", 1);
    var put = new Put(name, account(ranks.draw(random)), Map.of(), 1);
    return driver.transact(id, Map.of("take", List.of(take), "put", List.of(put)));
  }

  private CompletableFuture<?> readAll(long at) {
    var empty = Query.all(name, "empty" + random.nextInt(EMPTY_KEYS));
    return driver.read(List.of(empty, Query.all(name, null)), at);
  }

  private CompletableFuture<?> relay(String id, long at) {
    return driver
        .run(id, RELAY, Map.of("key", id, "left", 1))
        .thenCompose(
            parent -> {
              var child = parent.result().path("next").asText();
              driver.record(
                  new Submission(child, RELAY, Json.write(Map.of("key", id, "left", 0)), at));
              return untilKnown(child, CHILD_POLL_MILLIS).thenCompose(_ -> driver.await(child));
            });
  }

  /** A child is unknown to its home until its parent's home has started it. */
  private CompletableFuture<Void> untilKnown(String child, long pauseMillis) {
    var later = CompletableFuture.delayedExecutor(pauseMillis, MILLISECONDS);
    return driver
        .status(child)
        .thenRun(() -> {})
        .exceptionallyCompose(
            _ ->
                CompletableFuture.runAsync(() -> {}, later)
                    .thenCompose(_ -> untilKnown(child, Math.min(2 * pauseMillis, 1_000))));
  }

  private String account(int rank) {
    return name + "-a" + rank;
  }

  private static WorkflowEffects judgeRelay(WorkflowEvidence ended) {
    if (!ended.outcome().committed()) {
      return ended.abortedWithoutReason();
    }
    var leg = Map.of("workflow", ended.outcome().workflow(), "left", ended.input().path("left"));
    var key = ended.input().path("key").asText();
    return WorkflowEffects.changing(List.of(new Delta("legs", key, Json.write(leg), 1)));
  }
}
