package dev.fermata.memory;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Timings;
import java.util.ArrayList;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Virtual time, shared by any number of loops. It passes only when no task is ready. */
public final class Scheduler {
  private static final class Task implements Loop.Timer, Comparable<Task> {
    private final long dueMicros;
    private final long order;
    private @Nullable Runnable work;

    Task(long dueMicros, long order, Runnable work) {
      this.dueMicros = dueMicros;
      this.order = order;
      this.work = work;
    }

    @Override
    public void cancel() {
      work = null;
    }

    @Override
    public int compareTo(Task other) {
      int byTime = Long.compare(dueMicros, other.dueMicros);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private final SplittableRandom random;
  private long micros;
  private long scheduled;
  private Timings timings = Timings.DEFAULT;

  public Scheduler(long seed) {
    this.random = new SplittableRandom(seed);
  }

  /** Sets the timings of all its loops. Call it before any of them runs a node. */
  public void setTimings(Timings newTimings) {
    timings = newTimings;
  }

  public Timings timings() {
    return timings;
  }

  public long millis() {
    return micros / 1_000;
  }

  public long micros() {
    return micros;
  }

  /** An independent random generator, so that one user's draws do not shift another's. */
  public RandomGenerator newRandom() {
    return random.split();
  }

  public MemoryLoop newLoop() {
    return new MemoryLoop(this);
  }

  public Loop.Timer after(long millis, Runnable work) {
    return afterMicros(Math.min(millis, Long.MAX_VALUE / 4_000) * 1_000, work);
  }

  /** Tasks that are due at the same time run in the order in which they were set. */
  public Loop.Timer afterMicros(long delayMicros, Runnable work) {
    var task = new Task(micros + Math.max(0, delayMicros), scheduled++, work);
    tasks.add(task);
    return task;
  }

  /** Lets time pass with no task running, as if every process were frozen. */
  public void leap(long millis) {
    micros += millis * 1_000;
  }

  public void runFor(long millis) {
    runUntil(() -> false, millis);
  }

  /** Runs tasks until the condition holds or the time is over, and says whether it holds. */
  public boolean runUntil(BooleanSupplier condition, long limitMillis) {
    long endMicros = micros + limitMillis * 1_000;
    while (!condition.getAsBoolean()) {
      if (tasks.isEmpty() || tasks.element().dueMicros > endMicros) {
        micros = endMicros;
        return false;
      }
      var task = tasks.remove();
      micros = Math.max(micros, task.dueMicros);
      if (task.work != null) {
        task.work.run();
      }
    }
    return true;
  }

  /** Starts something that calls back, and runs tasks until it has. */
  public <T> T await(long limitMillis, Consumer<Consumer<T>> start) {
    var answer = new ArrayList<T>();
    start.accept(answer::add);
    if (!runUntil(() -> !answer.isEmpty(), limitMillis)) {
      throw new AssertionError("no answer within " + limitMillis + " virtual ms");
    }
    return answer.getFirst();
  }
}
