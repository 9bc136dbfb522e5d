package dev.fermata.core.port;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A single-threaded event loop, with its clocks and its source of randomness. */
public interface Loop {
  /** A task that is scheduled for later. */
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

  /** Randomness that outsiders cannot predict. In a simulation it comes from the seed. */
  RandomGenerator random();

  /** The protocols' timeouts. Only a simulation has others than the defaults. */
  default Timings timings() {
    return Timings.DEFAULT;
  }

  /** Runs a task after those that are ready now, which lets work gather into batches. */
  void soon(Runnable task);

  /**
   * Runs a task at the end of the turn, just before the loop writes. What it sends leaves no later
   * than with {@link #soon}, and can include all the work of the turn.
   */
  default void late(Runnable task) {
    soon(task);
  }

  /** Runs a task later. Timers that are pending cost a heap entry each, so share them. */
  Timer after(long millis, Runnable task);

  /** Does slow work that shares no state on another thread, then continues on this one. */
  <T> void offload(Supplier<T> work, Consumer<T> then);

  /**
   * Like {@link #offload}, for loading a user's program. That can take many seconds, so it has
   * threads of its own, and other slow work does not wait for it.
   */
  default <T> void offloadProgram(Supplier<T> work, Consumer<T> then) {
    offload(work, then);
  }

  /** How long tasks have recently had to wait to be run, which measures overload. */
  long lagMillis();

  /** The part of its time in which the loop has lately been computing, from 0 to 1. */
  default double use() {
    return 1;
  }

  /**
   * Whether the node's lanes have so little time to spare that larger batches shorten its waits.
   */
  default boolean isBusy() {
    return false;
  }

  /** Estimates when the input of the running task reached the node, before it was queued. */
  default long arrivalWallMillis() {
    return wallMillis() - lagMillis();
  }

  /** Runs a task periodically, until the timer is cancelled. */
  default Timer every(long millis, Runnable task) {
    return new RepeatingTimer(this, millis, task);
  }
}
