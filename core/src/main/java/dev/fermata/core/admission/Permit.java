package dev.fermata.core.admission;

import java.util.function.Consumer;

/** A task's place under the concurrency limit. */
public interface Permit {
  Permit NONE = () -> {};

  /** Says that the work is done. Repeats do nothing, and a permit that is kept lapses by itself. */
  void release();

  /** Wraps a callback that ends the work. */
  default <T> Consumer<T> releasing(Consumer<T> then) {
    return result -> {
      release();
      then.accept(result);
    };
  }
}
