package dev.fermata.node.gateway;

import dev.fermata.core.tuple.FairLines;
import dev.fermata.core.tuple.FairPlaces;
import dev.fermata.core.tuple.Namespace;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/** One thread with a bounded queue, at which namespaces take turns. Thread-safe. */
final class FairThread {
  private record Task(Namespace namespace, Runnable work) {}

  private final Executor thread;
  private final FairPlaces places;
  private final FairLines<Task> waiting = new FairLines<>(Task::namespace);

  FairThread(String name, int maxWaiting) {
    thread = Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(name).factory());
    places = new FairPlaces(maxWaiting);
  }

  /** It throws a {@link RejectedExecutionException} if too many of the namespace wait. */
  Executor of(Namespace namespace) {
    return work -> {
      add(new Task(namespace, work));
      thread.execute(() -> next().run());
    };
  }

  private synchronized void add(Task task) {
    if (!places.hasRoomFor(task.namespace)) {
      throw new RejectedExecutionException();
    }
    places.take(task.namespace);
    waiting.add(task);
  }

  private synchronized Runnable next() {
    var task = Objects.requireNonNull(waiting.poll());
    places.release(task.namespace);
    return task.work;
  }
}
