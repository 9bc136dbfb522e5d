package dev.fermata.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Combines futures so that cancelling the result also stops the work, as the JDK's do not. */
final class Futures {
  private Futures() {}

  static <A, B> CompletableFuture<B> map(CompletableFuture<A> source, Function<A, B> mapper) {
    var result = source.thenApply(mapper);
    whenDone(result, () -> source.cancel(true));
    return result;
  }

  /** Takes a step once the gate has completed in any way. The gate itself is never cancelled. */
  static <T> CompletableFuture<T> then(
      CompletableFuture<?> gate, Supplier<CompletableFuture<T>> step) {
    var result = new CompletableFuture<T>();
    whenDone(
        gate,
        () -> {
          if (!result.isDone()) {
            repeat(step, value -> true, stepsOf(result), result);
          }
        });
    return result;
  }

  static <A, B> CompletableFuture<B> flatMap(
      CompletableFuture<A> source, Function<A, CompletableFuture<B>> next) {
    var result = new CompletableFuture<B>();
    whenDone(result, () -> source.cancel(true));
    source
        .thenAccept(value -> repeat(() -> next.apply(value), any -> true, stepsOf(result), result))
        .exceptionally(
            failure -> {
              result.completeExceptionally(causeOf(failure));
              return null;
            });
    return result;
  }

  /** Gives the first result, or the second if the first fails in this way. */
  static <T> CompletableFuture<T> orElse(
      CompletableFuture<T> first,
      Predicate<Throwable> when,
      Supplier<CompletableFuture<T>> second) {
    var failsSo = first.handle((value, failure) -> failure != null && when.test(causeOf(failure)));
    CompletableFuture<T> result = then(failsSo, () -> failsSo.join() ? second.get() : first);
    whenDone(result, () -> first.cancel(true));
    return result;
  }

  /** Takes one step after another until a step's result is the last, and gives that result. */
  static <T> CompletableFuture<T> repeat(
      CompletableFuture<T> first, Supplier<CompletableFuture<T>> step, Predicate<T> isLast) {
    var result = new CompletableFuture<T>();
    var begun = new AtomicBoolean();
    repeat(() -> begun.getAndSet(true) ? step.get() : first, isLast, stepsOf(result), result);
    return result;
  }

  /** Holds the step that is under way, and cancels it when the result is no longer open. */
  private static AtomicReference<Future<?>> stepsOf(CompletableFuture<?> result) {
    var current = new AtomicReference<Future<?>>(result);
    whenDone(result, () -> current.getAndSet(result).cancel(true));
    return current;
  }

  private static <T> void repeat(
      Supplier<CompletableFuture<T>> step,
      Predicate<T> isLast,
      AtomicReference<Future<?>> current,
      CompletableFuture<T> result) {
    var next = step.get();
    current.set(next);
    if (result.isDone()) {
      next.cancel(true);
    }
    next.thenAccept(
            value -> {
              if (isLast.test(value)) {
                result.complete(value);
              } else {
                repeat(step, isLast, current, result);
              }
            })
        .exceptionally(
            failure -> {
              result.completeExceptionally(causeOf(failure));
              return null;
            });
  }

  /** Waits, and throws what the future failed with. An interrupt cancels it. */
  static <T> T block(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      future.cancel(true);
      Thread.currentThread().interrupt();
      throw new UnknownOutcomeException("This thread was interrupted.");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException failure) {
        failure.fillInStackTrace(); // The caller's lines say more than those of a pool's thread.
        throw failure;
      }
      throw new CompletionException(e.getCause());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  static void whenDone(CompletableFuture<?> future, Runnable action) {
    future.whenComplete((value, failure) -> action.run());
  }

  static Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
