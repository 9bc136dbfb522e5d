package dev.fermata.core.cluster;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.sandbox.Supervisor;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.view.CurrentView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The jobs that one lane runs for operators. Each ends exactly once, at the latest at its deadline.
 */
public final class AdminJobs {
  /** One job. Its timers and requests are cancelled when it ends. */
  final class Job<T> {
    final long id = loop.random().nextLong();
    private final Consumer<T> then;
    private final List<Runnable> cleanUps = new ArrayList<>();
    private boolean ended;

    private Job(Consumer<T> then) {
      this.then = then;
    }

    boolean hasEnded() {
      return ended;
    }

    void atEnd(Runnable cleanUp) {
      cleanUps.add(cleanUp);
    }

    /** Registers a listener for the answers to packets that were sent with this job's id. */
    void listen(BiConsumer<String, Packet> listener) {
      listeners.put(id, listener);
      atEnd(() -> listeners.remove(id));
    }

    /** Runs a task now, and then periodically until the job ends. */
    void repeat(long millis, Runnable task) {
      atEnd(loop.every(millis, task)::cancel);
      task.run();
    }

    void end(T result) {
      if (!ended) {
        ended = true;
        cleanUps.forEach(Runnable::run);
        then.accept(result);
      }
    }
  }

  final NodeState nodeState;
  final int lane;
  final Router router;
  final Loop loop;
  final Supervisor supervisor;
  final CurrentView currentView;
  private final Map<Long, BiConsumer<String, Packet>> listeners = new HashMap<>();

  public AdminJobs(
      NodeState nodeState,
      int lane,
      Router router,
      Loop loop,
      Supervisor supervisor,
      CurrentView currentView) {
    this.currentView = currentView;
    this.supervisor = supervisor;
    this.nodeState = nodeState;
    this.lane = lane;
    this.router = router;
    this.loop = loop;
  }

  <T> Job<T> begin(long deadlineMillis, Supplier<T> whenLate, Consumer<T> then) {
    var job = new Job<>(then);
    job.atEnd(loop.after(deadlineMillis, () -> job.end(whenLate.get()))::cancel);
    return job;
  }

  public void onAnswer(String node, Packet packet) {
    var listener = listeners.get(packet.getId());
    if (listener != null) {
      listener.accept(node, packet);
    }
  }
}
