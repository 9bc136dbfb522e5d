package dev.fermata.node.gateway;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One thread for the whole node, which builds inspection responses. Inspections replay programs,
 * and must not take time from the lanes or helper threads however many there are.
 */
final class InspectionExecutor {
  private static final int MAX_WAITING = 32;
  private static final Executor THREAD =
      new ThreadPoolExecutor(
          1,
          1,
          1,
          MINUTES,
          new ArrayBlockingQueue<>(MAX_WAITING),
          Thread.ofPlatform().daemon().name("inspection").factory());

  private final Executor lane;

  InspectionExecutor(Executor lane) {
    this.lane = lane;
  }

  /** Runs {@code work} on the inspection thread, and then {@code answer} on the lane. */
  <T> void prepare(Exchange exchange, Supplier<T> work, Consumer<T> answer) {
    try {
      var _ =
          CompletableFuture.supplyAsync(work, THREAD)
              .whenCompleteAsync(
                  (result, failure) -> {
                    if (failure == null) {
                      answer.accept(result);
                    } else {
                      exchange.answerInternalError(failure);
                    }
                  },
                  lane);
    } catch (RejectedExecutionException _) {
      exchange.refuse(new Problem(429, "Too many inspections are waiting. Try again shortly."));
    }
  }
}
