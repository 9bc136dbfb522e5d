package dev.fermata.core.sandbox;

import dev.fermata.core.schema.Found;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Review;

/**
 * A {@link Review}, on the lane or in a sandbox. {@link #run} may throw {@link
 * ExecutionHandle.Lost} or {@link ExecutionHandle.Runaway}, after which the handle is unusable.
 */
public interface ReviewHandle {
  /** Whether {@link #run} can be called. If not, call {@link #prepare} first. */
  default boolean isReady() {
    return true;
  }

  /** Calls back when it is ready. Call {@link #run} next, before any other method. */
  default void prepare(long wallMillis, Runnable then) {
    then.run();
  }

  Pause run(long wallMillis);

  void found(Found found);

  /** Releases the sandbox, if it has one. */
  default void close() {}
}
