package dev.fermata.continuations.codec;

import static dev.fermata.continuations.codec.Shape.Kind.MUTABLE;

import dev.fermata.continuations.codec.Shape.Parts;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Keeps each element of a heap in its place, and compares none, so ties stay as they were. */
final class HeapShape {
  private static final JdkField ELEMENTS = new JdkField(PriorityQueue.class, "queue");
  private static final JdkField SIZE = new JdkField(PriorityQueue.class, "size");

  static final Shape OF_QUEUE =
      Shape.filled(
          PriorityQueue.class,
          MUTABLE,
          queue -> Parts.of(queue.comparator()),
          head -> new PriorityQueue<>(head.<Comparator<Object>>get(0)),
          queue -> new Parts(queue.toArray()),
          HeapShape::fill);

  private HeapShape() {}

  private static void fill(PriorityQueue<?> queue, Parts elements) {
    // The JDK reads the first place even of an empty heap.
    ELEMENTS.set(queue, Arrays.copyOf(elements.values(), Math.max(1, elements.size())));
    SIZE.set(queue, elements.size());
  }
}
