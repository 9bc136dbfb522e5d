package dev.fermata.continuations.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How values of one type are taken apart and rebuilt. The <em>head</em> is the parts needed to
 * create a value. The <em>body</em> is the parts filled in afterwards, which may refer back to the
 * value.
 *
 * @param name the type's name in a checkpoint
 */
record Shape(
    String name,
    Kind kind,
    Function<Object, Parts> head,
    Function<Parts, Object> create,
    Function<Object, Parts> body,
    BiConsumer<Object, Parts> fill) {

  enum Kind {
    /** Never changes, and holds nothing that could. */
    VALUE,
    /** Never changes, and by its type holds only strings and primitives. */
    FLAT,
    /** Never changes, though its parts might. */
    HOLDER,
    MUTABLE
  }

  /** The shape of a type that has only a head. */
  static <T> Shape built(
      Class<T> type, Kind kind, Function<T, Parts> head, Function<Parts, ? extends T> create) {
    return filled(type, kind, head, create, _ -> Parts.NONE, (_, _) -> {});
  }

  static <T> Shape filled(
      Class<T> type,
      Kind kind,
      Function<T, Parts> head,
      Function<Parts, ? extends T> create,
      Function<T, Parts> body,
      BiConsumer<T, Parts> fill) {
    return new Shape(
        Shapes.isJdk(type) ? type.getSimpleName() : type.getName(),
        kind,
        value -> head.apply(type.cast(value)),
        create::apply,
        value -> body.apply(type.cast(value)),
        (value, parts) -> fill.accept(type.cast(value), parts));
  }

  /** The shape of a type that cannot be saved. A {@code VALUE} can still be shared. */
  static Shape unsavable(Class<?> type, Kind kind) {
    Function<Object, Parts> refuse =
        _ -> {
          throw new Unfit("Let go of it before the wait, or put what it holds in a list or record");
        };
    return new Shape(type.getName(), kind, refuse, refuse::apply, refuse, (_, _) -> {});
  }

  Shape named(String newName) {
    return new Shape(newName, kind, head, create, body, fill);
  }

  /** Thrown by a shape, with advice, for a value that it cannot take apart faithfully. */
  static final class Unfit extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unfit(String advice) {
      super(advice, null, false, false);
    }
  }

  /** The values that a head or a body consists of. */
  record Parts(@Nullable Object[] values) {
    static final Parts NONE = of();

    static Parts of(@Nullable Object... values) {
      return new Parts(values);
    }

    int size() {
      return values.length;
    }

    /** The part at this index, which only the shape knows the type and nullness of. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals", "NullAway"})
    <T> T get(int index) {
      return (T) values[index];
    }
  }
}
