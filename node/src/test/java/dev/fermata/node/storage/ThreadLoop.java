package dev.fermata.node.storage;

import dev.fermata.core.port.Loop;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A loop on a plain thread, which keeps the first failure of a task for the test to see. */
final class ThreadLoop implements Loop, Executor, AutoCloseable {
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, new DiscardPolicy());
  private final RandomGenerator random = new SplittableRandom();
  private volatile Throwable failure;

  ThreadLoop() {
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  <T> T call(Supplier<T> task) {
    T result = CompletableFuture.supplyAsync(task, thread).join();
    if (failure != null) {
      throw new AssertionError(failure);
    }
    return result;
  }

  @Override
  public void execute(Runnable task) {
    soon(task);
  }

  @Override
  public void soon(Runnable task) {
    after(0, task);
  }

  @Override
  public Timer after(long millis, Runnable task) {
    var timer = thread.schedule(() -> run(task), millis, TimeUnit.MILLISECONDS);
    return () -> timer.cancel(false);
  }

  private void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      failure = failure == null ? e : failure;
    }
  }

  @Override
  public <T> void offload(Supplier<T> work, Consumer<T> then) {
    soon(() -> then.accept(work.get()));
  }

  @Override
  public long millis() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public long lagMillis() {
    return 0;
  }

  @Override
  public void close() {
    thread.close();
  }
}
