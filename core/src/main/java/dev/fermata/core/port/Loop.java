package dev.fermata.core.port;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One thread's turns, with its clocks and its source of chance. */
public interface Loop {
  /** A task that has been set for later. */
  interface Timer {
    void cancel();
  }

  /**
   * Monotonic time, from an origin that all lanes of a process share. Cheap enough to ask for every
   * message.
   */
  long millis();

  /** A finer clock, for time slices. Only differences between its values mean anything. */
  default long micros() {
    return millis() * 1_000;
  }

  /** The wall clock, which may jump. It is shown to programs and people, and decides nothing. */
  long wallMillis();

  /** Chance that outsiders cannot predict. In a simulation it comes from the seed. */
  RandomGenerator random();

  /** Runs a task after those that are ready now, which is how work gathers into batches. */
  void soon(Runnable task);

  /**
   * Runs a task when the turn has nothing else to do but write. What it sends leaves no later than
   * if it had run soon, and carries all that the turn has brought.
   */
  default void late(Runnable task) {
    soon(task);
  }

  /** Runs a task later. Timers that are pending cost a heap entry each, so share them. */
  Timer after(long millis, Runnable task);

  /** Does slow work that shares no state on another thread, then continues on this one. */
  <T> void offload(Supplier<T> work, Consumer<T> then);

  /** How long tasks have lately had to wait for their turn: the sign of overload. */
  long lagMillis();

  /** Estimates when the input of the running task reached the node, before it waited for a turn. */
  default long arrivalWallMillis() {
    return wallMillis() - lagMillis();
  }

  /** Runs a task again and again, until the timer is cancelled. */
  default Timer every(long millis, Runnable task) {
    return new RepeatingTimer(this, millis, task);
  }
}
