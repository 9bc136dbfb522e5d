package dev.fermata.memory;

import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Timings;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A loop in virtual time, which can be paused and killed like the process that it simulates. */
public final class MemoryLoop implements Loop {
  private static final long FIRST_WALL_MILLIS =
      Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

  private final class Task implements Timer, Runnable {
    private final Runnable task;
    private long dueMillis = Long.MIN_VALUE;
    private boolean cancelled;

    Task(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (processor == null) {
        perform();
      } else {
        processor.submit(this::perform);
      }
    }

    private void perform() {
      if (stopped || cancelled) {
        return;
      }
      if (paused) {
        overdue.add(this);
        return;
      }
      if (dueMillis > awakeMillis()) {
        scheduler.after(dueMillis - awakeMillis(), this);
        return;
      }
      tasksBegun++;
      inTask = true;
      try {
        task.run();
      } catch (DamagedStoreException damage) {
        damage.stopMachine();
      } finally {
        inTask = false;
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Queue<Task> overdue = new ArrayDeque<>();
  private @Nullable Processor processor;
  private long wallOffsetMillis = FIRST_WALL_MILLIS;
  private long originMillis;
  private long suspendedMillis;
  private long lagMillis;
  private double use = 1;
  private long offloadMillis = 1;
  private long tasksBegun;
  private boolean inTask;
  private boolean paused;
  private boolean stopped;

  MemoryLoop(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.random = scheduler.newRandom();
  }

  /** Stops running tasks for good. */
  public void stop() {
    stopped = true;
    overdue.clear();
  }

  /** Holds back tasks, while time goes on. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    while (!overdue.isEmpty()) {
      scheduler.after(0, overdue.remove());
    }
  }

  /** Resumes as a machine whose clock and timers have stood still for this part of the pause. */
  public void wakeAfter(long millis) {
    suspendedMillis += millis;
    resume();
  }

  /** Sets the origin of monotonic time, which differs between processes. Call it before any use. */
  public void setOrigin(long millis) {
    originMillis = millis;
  }

  /** Makes the loop report this lag, though its tasks are not delayed. */
  public void setLagMillis(long millis) {
    lagMillis = millis;
  }

  /** From now on every task takes this long, and the others wait. */
  public void slowDown(long microsPerTask) {
    processor = new Processor(scheduler, microsPerTask);
  }

  /** Makes the running task take longer, on a loop that has been slowed down. */
  public void charge(int steps, int bytes) {
    if (processor != null && inTask) {
      processor.charge(steps, bytes);
    }
  }

  /** The number of the task that is running, or 0 between tasks. */
  public long currentTask() {
    return inTask ? tasksBegun : 0;
  }

  /** Sets how long work on another thread takes from now on. */
  public void setOffloadMillis(long millis) {
    offloadMillis = millis;
  }

  public void jumpWallClock(long millis) {
    wallOffsetMillis += millis;
  }

  @Override
  public long millis() {
    return originMillis + awakeMillis();
  }

  private long awakeMillis() {
    return scheduler.millis() - suspendedMillis;
  }

  @Override
  public long micros() {
    return scheduler.micros();
  }

  @Override
  public long wallMillis() {
    return scheduler.millis() + wallOffsetMillis;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Timings timings() {
    return scheduler.timings();
  }

  @Override
  public void soon(Runnable task) {
    if (processor == null) {
      after(0, task);
    } else {
      new Task(task).run();
    }
  }

  @Override
  public Timer after(long millis, Runnable task) {
    var scheduled = new Task(task);
    scheduled.dueMillis = awakeMillis() + millis;
    var timer = scheduler.after(millis, scheduled);
    return () -> {
      timer.cancel();
      scheduled.cancel();
    };
  }

  @Override
  public <T> void offload(Supplier<T> work, Consumer<T> then) {
    soon(
        () -> {
          T result = work.get();
          after(offloadMillis, () -> then.accept(result));
        });
  }

  @Override
  public long lagMillis() {
    return Math.max(lagMillis, processor == null ? 0 : processor.lagMillis());
  }

  /** Below 1, the loop's lag has other causes than its own work, such as waits for a core. */
  public void setUse(double use) {
    this.use = use;
  }

  @Override
  public double use() {
    return use;
  }
}
