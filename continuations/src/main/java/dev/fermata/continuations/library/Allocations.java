package dev.fermata.continuations.library;

import dev.fermata.continuations.runtime.Halt;
import java.util.ArrayList;

/**
 * Halts a program that asks for one very large array. A host can stop a thread between two
 * allocations, but not during one, and clearing gigabytes takes seconds.
 */
public final class Allocations {
  public static final long MAX_BYTES = 256 << 20;

  private Allocations() {}

  /** {@code elements} is a double so that a product of lengths cannot overflow. */
  public static void check(double elements, int bytesEach) {
    if (elements * bytesEach > MAX_BYTES) {
      throw Halt.here(
          "one array, text or collection may take %d MiB at most. Work on a part at a time."
              .formatted(MAX_BYTES >> 20));
    }
  }

  /** Growing would end the list's views, and a checkpoint does not keep its capacity. */
  @StandsIn(ArrayList.class)
  @SuppressWarnings("NonApiType")
  public static void ensureCapacity(ArrayList<?> list, int capacity) {
    check(capacity, Long.BYTES);
    if (list.getClass() != ArrayList.class) {
      list.ensureCapacity(capacity);
    }
  }

  @StandsIn(String.class)
  public static String repeat(String text, int count) {
    check(count, text.length());
    return text.repeat(count);
  }
}
