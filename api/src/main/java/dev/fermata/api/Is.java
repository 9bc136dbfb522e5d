package dev.fermata.api;

import org.jspecify.annotations.Nullable;

/** A test of a field's value. A range orders numbers, strings, times and enums as Java does. */
public sealed interface Is {
  /** The field equals this value. */
  record Equal(@Nullable Object value) implements Is {}

  /** The field lies in a range. A null bound is no bound. */
  record Within(
      @Nullable Object low, boolean lowExcluded, @Nullable Object high, boolean highExcluded)
      implements Is {}

  /** The field is this value or greater. */
  static Is atLeast(Object low) {
    return new Within(low, false, null, false);
  }

  /** The field is greater than this value. */
  static Is above(Object low) {
    return new Within(low, true, null, false);
  }

  /** The field is this value or less. */
  static Is atMost(Object high) {
    return new Within(null, false, high, false);
  }

  /** The field is less than this value. */
  static Is below(Object high) {
    return new Within(null, false, high, true);
  }

  /** The field lies between these values. Both ends are included. */
  static Is between(Object low, Object high) {
    return new Within(low, false, high, false);
  }
}
