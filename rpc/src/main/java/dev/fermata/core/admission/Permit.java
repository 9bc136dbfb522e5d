package dev.fermata.core.admission;

import java.util.function.Consumer;

/** A task's slot under the concurrency limit. */
public interface Permit {
  Permit NONE = () -> {};

  /**
   * Frees the slot. Further calls do nothing, and a permit that is never released expires by
   * itself.
   */
  void release();

  /** Returns a callback that releases this permit and then calls {@code then}. */
  default <T> Consumer<T> releasing(Consumer<T> then) {
    return result -> {
      release();
      then.accept(result);
    };
  }
}
