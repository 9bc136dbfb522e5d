package dev.fermata.node.gateway;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Two threads for the whole node, which build inspection responses. Inspections replay programs,
 * and must not take time from the lanes or helper threads however many there are. Lists have a
 * thread of their own, so that an inbox never waits for a replay.
 */
final class InspectionExecutor {
  private static final FairThread INSPECTIONS = new FairThread("inspection", 32);
  private static final FairThread LISTS = new FairThread("lists", 256);

  private final FairThread thread;
  private final Executor lane;

  InspectionExecutor(Executor lane) {
    this(INSPECTIONS, lane);
  }

  private InspectionExecutor(FairThread thread, Executor lane) {
    this.thread = thread;
    this.lane = lane;
  }

  InspectionExecutor forLists() {
    return new InspectionExecutor(LISTS, lane);
  }

  /** Runs {@code work} on the inspection thread, and then {@code answer} on the lane. */
  <T> void prepare(Exchange exchange, Supplier<T> work, Consumer<T> answer) {
    try {
      var _ =
          CompletableFuture.supplyAsync(work, thread.of(exchange.namespace()))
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
