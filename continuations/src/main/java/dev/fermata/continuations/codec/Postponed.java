package dev.fermata.continuations.codec;

import static java.util.Objects.requireNonNull;

import dev.fermata.continuations.codec.Shape.Parts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The steps that a {@link Builder} must leave for its end. The JDK compares the bounds of a range
 * when it makes the view, and in a cycle those may have no fields yet. A placeholder then stands
 * for the view, and for all that is made of it.
 *
 * <p>Invariant: no shape is given a placeholder.
 */
final class Postponed {
  interface Maker {
    /** Returns null if it is still too early. */
    @Nullable Object make(Shape shape, Parts head);
  }

  interface Filler {
    void fill(Shape shape, Object object, Parts body);
  }

  private static final class Placeholder {
    @Nullable Object value;
  }

  private sealed interface Step {}

  private record Create(Shape shape, Placeholder result, Parts head) implements Step {}

  private record Fill(Shape shape, Object object, Parts body) implements Step {}

  private final List<Step> steps = new ArrayList<>(0);

  static @Nullable Object valueOf(@Nullable Object part) {
    return part instanceof Placeholder placeholder ? placeholder.value : part;
  }

  boolean isAmong(Parts parts) {
    return !steps.isEmpty() && Arrays.stream(parts.values()).anyMatch(Postponed::isMissing);
  }

  /** Returns the placeholder. */
  Object create(Shape shape, Parts head) {
    var placeholder = new Placeholder();
    steps.add(new Create(shape, placeholder, head));
    return placeholder;
  }

  /** Returns whether the fill must wait. A key gets its other fields, by which it is compared. */
  boolean takesFill(Shape shape, Object object, Parts body) {
    if (!isMissing(object) && !isAmong(body)) {
      return false;
    }
    if (ObjectShapes.isOnlyFields(object)) {
      shape.fill().accept(object, valuesOf(body));
    }
    steps.add(new Fill(shape, object, body));
    return true;
  }

  /**
   * @param settle mends the collections in which a comparator may look
   * @throws Shape.Unfit if some bounds still cannot be compared
   */
  void finish(Maker maker, Filler filler, Runnable settle) {
    while (!steps.isEmpty()) {
      settle.run();
      if (!steps.removeIf(step -> attempt(step, maker, filler))) {
        throw new Shape.Unfit(
            "The bounds of a view of a sorted collection cannot be compared, or are out of order:"
                + " keep a copy of it instead");
      }
    }
  }

  private boolean attempt(Step step, Maker maker, Filler filler) {
    return switch (step) {
      case Create(var shape, var result, var head) -> {
        result.value = isAmong(head) ? null : maker.make(shape, valuesOf(head));
        yield result.value != null;
      }
      case Fill(var shape, var object, var body) -> {
        boolean isDue = !isMissing(object) && !isAmong(body);
        if (isDue) {
          filler.fill(shape, requireNonNull(valueOf(object)), valuesOf(body));
        }
        yield isDue;
      }
    };
  }

  private static boolean isMissing(@Nullable Object part) {
    return part instanceof Placeholder placeholder && placeholder.value == null;
  }

  private static Parts valuesOf(Parts parts) {
    @Nullable Object[] values = new Object[parts.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = valueOf(parts.values()[i]);
    }
    return new Parts(values);
  }
}
