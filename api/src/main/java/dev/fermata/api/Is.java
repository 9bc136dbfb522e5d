package dev.fermata.api;

import org.jspecify.annotations.Nullable;

/** A test of a field's value. A range orders numbers, strings, times and enums as Java does. */
public sealed interface Is {
  record Equal(@Nullable Object value) implements Is {}

  /** A null bound is no bound. */
  record Within(
      @Nullable Object low, boolean lowExcluded, @Nullable Object high, boolean highExcluded)
      implements Is {}

  static Is atLeast(Object low) {
    return new Within(low, false, null, false);
  }

  static Is above(Object low) {
    return new Within(low, true, null, false);
  }

  static Is atMost(Object high) {
    return new Within(null, false, high, false);
  }

  static Is below(Object high) {
    return new Within(null, false, high, true);
  }

  /** Both ends are included. */
  static Is between(Object low, Object high) {
    return new Within(low, false, high, false);
  }
}
