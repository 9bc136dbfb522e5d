package dev.fermata.node.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Loop;
import dev.fermata.http.ConnectionLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One lane's event loop. It reads every socket that is ready and then runs a <i>turn</i>: first the
 * resulting tasks, and then the writes that those tasks queued. So writes are batched more as load
 * rises, and the {@link BatchWindow} adds to that. Only {@link #execute} may be called from other
 * threads.
 */
// Netty's futures are ignored, since a task that fails halts the process.
@SuppressWarnings("FutureReturnValueIgnored")
public final class LaneLoop implements Loop, ConnectionLoop, Executor {
  /** How long a turn may keep the sockets waiting. */
  private static final long TURN_NANOS = MILLISECONDS.toNanos(8);

  private static final int TASKS_BETWEEN_CLOCK_READS = 8;

  /** All lanes share one clock, so that they can compare their times. */
  private static final long ORIGIN_NANOS = System.nanoTime();

  private static final long LAG_PROBE_NANOS = MILLISECONDS.toNanos(25);

  private final SingleThreadEventLoop thread;
  private final BatchWindow batchWindow;
  private final DistantTimers timers;
  private final Executor helpers;
  private final Executor programLoaders;
  private final Consumer<Throwable> onFailure;
  private final RandomGenerator random = new BufferedSecureRandom();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> lateTasks = new ArrayDeque<>();
  private final Queue<Runnable> writes = new ArrayDeque<>();

  private final ThreadUse use = new ThreadUse();

  private boolean turnIsDue;
  private boolean sleepIsDue;
  private long wokeAtNanos = System.nanoTime();
  private long lastLateness;
  private volatile long lagMillis;

  LaneLoop(
      EventLoop thread,
      BatchWindow batchWindow,
      Executor helpers,
      Executor programLoaders,
      Consumer<Throwable> onFailure) {
    this.thread = (SingleThreadEventLoop) thread;
    this.batchWindow = batchWindow;
    this.timers = new DistantTimers(thread, this::run);
    this.helpers = helpers;
    this.programLoaders = programLoaders;
    this.onFailure = onFailure;
    execute(() -> batchWindow.watch(Thread.currentThread()));
    execute(SchedulerHint::raiseForThisThread);
    execute(this::probeLag);
  }

  @Override
  public EventLoop thread() {
    return thread;
  }

  /** Hands a task over from any thread. */
  @Override
  public void execute(Runnable task) {
    thread.execute(() -> run(task));
  }

  @Override
  public void run(Runnable task) {
    try {
      perform(task);
    } catch (Throwable failure) {
      onFailure.accept(failure);
    }
  }

  private static void perform(Runnable task) {
    try {
      task.run();
    } catch (DamagedStoreException damage) {
      damage.stopMachine();
    }
  }

  @Override
  public void soon(Runnable task) {
    tasks.add(task);
    askForTurn();
  }

  @Override
  public void late(Runnable task) {
    lateTasks.add(task);
    askForTurn();
  }

  @Override
  public void last(Runnable write) {
    writes.add(write);
    askForTurn();
  }

  private void askForTurn() {
    if (!turnIsDue) {
      turnIsDue = true;
      execute(this::turn);
    }
  }

  private void turn() {
    long end = System.nanoTime() + TURN_NANOS;
    for (int done = 1; hasTasks(); done++) {
      perform((tasks.isEmpty() ? lateTasks : tasks).remove());
      if (done % TASKS_BETWEEN_CLOCK_READS == 0 && System.nanoTime() - end > 0) {
        break;
      }
    }
    // Late tasks also run in a turn that was cut short, or a busy lane would never replicate.
    for (int left = lateTasks.size(); left > 0; left--) {
      perform(lateTasks.remove());
    }
    while (!writes.isEmpty()) {
      writes.remove().run();
    }
    turnIsDue = hasTasks();
    if (turnIsDue) {
      // Scheduling lets Netty poll the sockets first. An executed task would run before that.
      thread.schedule(() -> run(this::turn), 0, NANOSECONDS);
    } else if (!sleepIsDue && batchWindow.turnNanos() > 0) {
      sleepIsDue = true;
      thread.executeAfterEventLoopIteration(this::sleep);
    }
  }

  private boolean hasTasks() {
    return !tasks.isEmpty() || !lateTasks.isEmpty();
  }

  /**
   * Sleeps for the batch window. It runs after Netty's own tasks, so no pending write is delayed.
   */
  private void sleep() {
    sleepIsDue = false;
    batchWindow.sleepAfterTurn(wokeAtNanos);
    wokeAtNanos = System.nanoTime();
  }

  /** How long a write that nobody waits for may be delayed, to be batched with another. */
  public long writeDelayMillis() {
    return batchWindow.writeDelayMillis();
  }

  @Override
  public Timer after(long millis, Runnable task) {
    return timers.after(MILLISECONDS.toNanos(millis), task);
  }

  /** See {@link AlignedTimer}. */
  @Override
  public Timer every(long millis, Runnable task) {
    return new AlignedTimer(thread, ORIGIN_NANOS, MILLISECONDS.toNanos(millis), () -> run(task));
  }

  @Override
  public <T> void offload(Supplier<T> work, Consumer<T> then) {
    offloadTo(helpers, work, then);
  }

  @Override
  public <T> void offloadProgram(Supplier<T> work, Consumer<T> then) {
    offloadTo(programLoaders, work, then);
  }

  /** Like {@link #offload}, on the caller's own threads. */
  public <T> void offloadTo(Executor threads, Supplier<T> work, Consumer<T> then) {
    threads.execute(
        () -> {
          try {
            T result = work.get();
            execute(() -> then.accept(result));
          } catch (Throwable failure) {
            onFailure.accept(failure);
          }
        });
  }

  /**
   * Measures event-loop lag with a task that waits for a timer and then for a turn. The lag is the
   * smaller of the last two delays: one late probe shows only a past pause, two show overload. The
   * timer is due together with the lane's repeating ones, so it needs no wake-up of its own.
   */
  private void probeLag() {
    long now = System.nanoTime() - ORIGIN_NANOS;
    long due = AlignedTimer.nextFiring(now, LAG_PROBE_NANOS);
    Runnable arrive =
        () -> {
          long lateness = Math.max(0, millis() - NANOSECONDS.toMillis(due));
          lagMillis = Math.min(lateness, lastLateness);
          lastLateness = lateness;
          use.sample();
          probeLag();
        };
    thread.schedule(() -> soon(arrive), due - now, NANOSECONDS);
  }

  @Override
  public long lagMillis() {
    return lagMillis;
  }

  @Override
  public double use() {
    return use.value();
  }

  @Override
  public boolean isBusy() {
    return batchWindow.isNearlyFull();
  }

  @Override
  public long millis() {
    return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
  }

  @Override
  public long micros() {
    return (System.nanoTime() - ORIGIN_NANOS) / 1_000;
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }
}
