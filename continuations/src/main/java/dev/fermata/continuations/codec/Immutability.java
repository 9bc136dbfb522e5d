package dev.fermata.continuations.codec;

import dev.fermata.continuations.codec.Shape.Parts;
import java.util.ConcurrentModificationException;
import org.jspecify.annotations.Nullable;

/** Proves that objects, and all that they hold, can never change. It serves one copy or save. */
final class Immutability {
  /** Bounds on the search. Past them, an object counts as mutable. */
  private static final int MAX_DEPTH = 24;

  private static final int MAX_VISITS = 100_000;

  private final Shapes shapes;
  private final Constants constants;
  private final HostObjects host;
  private int visits;

  Immutability(Shapes shapes, Constants constants, HostObjects host) {
    this.shapes = shapes;
    this.constants = constants;
    this.host = host;
  }

  boolean isFrozen(@Nullable Object value) {
    return isFrozen(value, 0);
  }

  private boolean isFrozen(@Nullable Object value, int depth) {
    if (value == null || Leaves.isScalar(value)) {
      return true;
    }
    Class<?> type = value.getClass();
    if (shapes.isHosts(type)) {
      if (host.copy(value) != value) {
        return false;
      }
      if (!type.isRecord() || constants.numberOf(value) != null) {
        return true;
      }
    }
    Shape shape = shapes.of(type);
    return switch (shape.kind()) {
      case VALUE, FLAT -> true;
      case MUTABLE -> false;
      case HOLDER ->
          depth < MAX_DEPTH && visits < MAX_VISITS && holdsOnlyFrozen(shape, value, depth);
    };
  }

  private boolean holdsOnlyFrozen(Shape shape, Object value, int depth) {
    try {
      return allFrozen(shape.head().apply(value), depth + 1)
          && allFrozen(shape.body().apply(value), depth + 1);
    } catch (Shape.Unfit | ConcurrentModificationException e) {
      return false; // The walk will fail in the same way, and can say where.
    }
  }

  private boolean allFrozen(Parts parts, int depth) {
    visits += parts.size();
    for (Object part : parts.values()) {
      if (!isFrozen(part, depth)) {
        return false;
      }
    }
    return true;
  }
}
