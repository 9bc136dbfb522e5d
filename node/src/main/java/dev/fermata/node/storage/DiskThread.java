package dev.fermata.node.storage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Group commit: a thread that serves all waiting requests with one disk operation. Its callers
 * bound its queue, since a replica stops taking entries while too many bytes are unwritten.
 */
final class DiskThread<T> implements AutoCloseable {
  private record Request<T>(List<T> items, Executor loop, Runnable done) {}

  private final BlockingQueue<Request<T>> queue = new LinkedBlockingQueue<>();
  private final Thread thread;
  private volatile boolean closing;

  DiskThread(String name, Path folder, Consumer<List<T>> operation, LongConsumer afterBatch) {
    this(name, folder, () -> {}, operation, afterBatch);
  }

  /** {@code first} runs on the new thread before it serves. */
  DiskThread(
      String name,
      Path folder,
      Runnable first,
      Consumer<List<T>> operation,
      LongConsumer afterBatch) {
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .uncaughtExceptionHandler(
                (_, failure) -> {
                  throw DiskFailure.halt(folder, failure);
                })
            .unstarted(
                () -> {
                  first.run();
                  serve(operation, afterBatch);
                });
    thread.start();
  }

  void submit(List<T> items, Executor loop, Runnable done) {
    queue.add(new Request<>(items, loop, done));
  }

  private void serve(Consumer<List<T>> operation, LongConsumer afterBatch) {
    var requests = new ArrayList<Request<T>>();
    var items = new ArrayList<T>();
    while (!closing) {
      try {
        requests.add(queue.take());
      } catch (InterruptedException e) {
        return;
      }
      long began = System.nanoTime();
      queue.drainTo(requests);
      requests.forEach(request -> items.addAll(request.items));
      operation.accept(items);
      requests.forEach(DiskThread::answer);
      requests.clear();
      items.clear();
      afterBatch.accept(began);
    }
  }

  private static void answer(Request<?> request) {
    try {
      request.loop.execute(request.done);
    } catch (RejectedExecutionException _) {
      // The loop has been shut down, so the callback is dropped.
    }
  }

  /** Requests that are still waiting may be dropped, as in a crash. */
  @Override
  public void close() {
    closing = true;
    queue.add(new Request<>(List.of(), Runnable::run, () -> {}));
    LockSupport.unpark(thread); // It may be sleeping for the batch window.
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
