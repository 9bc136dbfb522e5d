package dev.fermata.verification.driver;

import dev.fermata.stubs.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Blocking waits for a run's main thread. A cluster that is stuck ends the run with an error. */
public final class Await {
  /** Far beyond any target, so that a slow run is reported with its figures. */
  public static final Duration AMPLE = Duration.ofMinutes(3);

  private static final Duration POLL = Duration.ofMillis(5);
  private static final int AT_ONCE = 1000;

  private Await() {}

  public static void sleep(Duration time) {
    Clock.LOCAL.sleepUntil(Clock.LOCAL.now() + micros(time));
  }

  public static long micros(Duration time) {
    return TimeUnit.MICROSECONDS.convert(time);
  }

  /** Returns whether the condition came true in time. */
  public static boolean until(Duration limit, BooleanSupplier condition) {
    long deadline = Clock.LOCAL.now() + micros(limit);
    while (!condition.getAsBoolean()) {
      if (Clock.LOCAL.now() > deadline) {
        return false;
      }
      sleep(POLL);
    }
    return true;
  }

  public static void require(String what, BooleanSupplier condition) {
    var _ = poll(what, condition::getAsBoolean, met -> met);
  }

  /** Waits for a count to reach its goal, for as long as it keeps rising. */
  public static void follow(String what, LongSupplier count, long goal) {
    for (long seen = count.getAsLong(); seen < goal; ) {
      long before = seen;
      seen = poll(what, count::getAsLong, now -> now > before);
    }
  }

  /** Polls until a result is acceptable, and returns it. */
  public static <T> T poll(String what, Supplier<T> probe, Predicate<T> good) {
    long deadline = Clock.LOCAL.now() + micros(AMPLE);
    for (; Clock.LOCAL.now() < deadline; sleep(POLL)) {
      var observed = probe.get();
      if (good.test(observed)) {
        return observed;
      }
    }
    throw new IllegalStateException("Gave up waiting for " + what + ". See the nodes' logs.");
  }

  public static <T> T join(CompletableFuture<T> answer) {
    try {
      return answer.get(AMPLE.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw new IllegalStateException(String.valueOf(e.getCause()), e);
    } catch (TimeoutException e) {
      throw new IllegalStateException("The cluster gave no answer. See the nodes' logs.", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while waiting for the cluster.", e);
    }
  }

  public static <T> List<T> joinAll(List<CompletableFuture<T>> answers) {
    return answers.stream().map(Await::join).toList();
  }

  /** Asks about each of many things, with a bounded number of questions open. */
  public static <A, T> List<T> askEach(List<A> things, Function<A, CompletableFuture<T>> ask) {
    var answers = new ArrayList<CompletableFuture<T>>();
    for (var thing : things) {
      if (answers.size() >= AT_ONCE) {
        join(answers.get(answers.size() - AT_ONCE));
      }
      answers.add(ask.apply(thing));
    }
    return joinAll(answers);
  }
}
