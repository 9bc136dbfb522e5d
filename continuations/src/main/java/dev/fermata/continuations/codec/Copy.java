package dev.fermata.continuations.codec;

import dev.fermata.continuations.codec.Shape.Kind;
import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.runtime.Location;
import java.util.ConcurrentModificationException;
import org.jspecify.annotations.Nullable;

/** One deep copy. Objects that are provably immutable are shared, which is usually all of them. */
final class Copy {
  /** Bounds on the search for immutability. Past them, an object is simply copied. */
  private static final int MAX_DEPTH = 24;

  private static final int MAX_VISITS = 100_000;

  private final Shapes shapes;
  private final Constants constants;
  private final HostObjects host;
  private int visits;

  /** What stands for the object that the walk has just reached, if that is not copied. */
  private Object standIn = this;

  Copy(Shapes shapes, Constants constants, HostObjects host) {
    this.shapes = shapes;
    this.constants = constants;
    this.host = host;
  }

  @Nullable Object of(@Nullable Object value) {
    if (isFrozen(value, 0)) {
      return value;
    }
    var builder = new Builder(constants);
    var shared = Shape.built(Object.class, Kind.VALUE, _ -> Parts.NONE, _ -> standIn);
    new Walk(constants, false, it -> isShared(it) ? shared : shapes.exactlyOf(it), builder)
        .from(value);
    try {
      return builder.finish();
    } catch (Shape.Unfit e) {
      throw new UnsavableException(
          "%s: cannot copy a cycle of objects. %s.".formatted(Location.here(), e.getMessage()));
    }
  }

  private boolean isShared(Object value) {
    standIn = shapes.isHosts(value.getClass()) ? host.copy(value) : value;
    return standIn != value || isFrozen(value, 0);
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
