package dev.fermata.continuations.codec;

import org.jspecify.annotations.Nullable;

/** The values that a checkpoint encodes directly, without a {@link Shape}. */
final class Leaves {
  private Leaves() {}

  static boolean isLeaf(Object value) {
    return isScalar(value) || value instanceof byte[] || value instanceof long[];
  }

  /** Whether the value is a string or a boxed primitive. */
  static boolean isScalar(Object value) {
    return value instanceof String
        || value instanceof Integer
        || value instanceof Long
        || value instanceof Boolean
        || value instanceof Double
        || value instanceof Float
        || value instanceof Character
        || value instanceof Short
        || value instanceof Byte;
  }

  /** Whether boxing always yields this same object, so that its identity needs no record. */
  static boolean isCached(@Nullable Object value) {
    return switch (value) {
      case null -> true;
      case Boolean _, Byte _ -> true;
      case Integer number -> number == number.byteValue();
      case Long number -> number == number.byteValue();
      case Short number -> number == number.byteValue();
      case Character character -> character <= Byte.MAX_VALUE;
      default -> false;
    };
  }
}
