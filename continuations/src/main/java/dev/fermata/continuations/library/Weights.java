package dev.fermata.continuations.library;

import dev.fermata.continuations.runtime.Frames;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.BaseStream;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Charges a program for work that the JDK does on its behalf, by the size of the operands. A byte
 * allocated costs a unit, so the budget bounds memory as well as time.
 */
public final class Weights {
  private static final int PER_ELEMENT = 8;
  private static final int PER_STREAMED_ELEMENT = 32;

  /** Smaller charges are covered by the flat price of a call, and not worth a lookup. */
  private static final int NEGLIGIBLE = 64;

  private Weights() {}

  /** An operand that the JDK will go through from end to end. */
  public static void traversed(@Nullable Object operand) {
    charge(
        switch (operand) {
          case null -> 0;
          case String text -> text.length();
          case Object _ when Ordered.isProgramMade(operand) -> 0;
          case CharSequence text -> text.length();
          case Collection<?> collection -> (long) collection.size() * PER_ELEMENT;
          case Map<?, ?> map -> (long) map.size() * PER_ELEMENT;
          case BigInteger number -> arithmetic(number.bitLength());
          case BigDecimal number ->
              arithmetic(4 * (number.precision() + Math.abs((long) number.scale())));
          default -> operand.getClass().isArray() ? Array.getLength(operand) : 0;
        });
  }

  /** A collection that is asked for an element, which only a list or a queue must look for. */
  public static void searched(@Nullable Object collection) {
    if (collection instanceof List || collection instanceof Queue) {
      traversed(collection);
    }
  }

  /** A list that must move what lies after {@code index}, which the machine does in bulk. */
  public static void shifted(Object list, int index) {
    if (list instanceof ArrayList<?> elements) {
      charge((elements.size() - index) / 2);
    }
  }

  /** Room for this many elements. It is a double so that a product of lengths cannot overflow. */
  public static void allocated(double elements, int bytesEach) {
    charge((long) Math.min(elements * bytesEach, Frames.FUEL + 1.0));
  }

  /** A stream that makes its own elements, and might never end. */
  @SuppressWarnings("SimplifyStreamApiCallChains")
  public static BaseStream<?, ?> generated(BaseStream<?, ?> stream) {
    Frames frames = Frames.current();
    return switch (stream) {
      case IntStream ints -> ints.peek(_ -> frames.burn(PER_STREAMED_ELEMENT));
      case LongStream longs -> longs.peek(_ -> frames.burn(PER_STREAMED_ELEMENT));
      case DoubleStream doubles -> doubles.peek(_ -> frames.burn(PER_STREAMED_ELEMENT));
      case Stream<?> objects -> objects.peek(_ -> frames.burn(PER_STREAMED_ELEMENT));
      default -> stream;
    };
  }

  @StandsIn(String.class)
  public static String repeat(String text, int count) {
    allocated(count, text.length());
    return text.repeat(count);
  }

  @StandsIn(BigInteger.class)
  public static BigInteger pow(BigInteger base, int exponent) {
    charge(arithmetic((base.bitLength() - 1L) * exponent));
    return base.pow(exponent);
  }

  @StandsIn(BigDecimal.class)
  public static BigDecimal pow(BigDecimal base, int exponent) {
    charge(arithmetic((base.unscaledValue().bitLength() - 1L) * exponent));
    return base.pow(exponent);
  }

  /** Long multiplication is quadratic in the number of words. */
  private static long arithmetic(long bits) {
    long words = Math.clamp(bits / Long.SIZE, 0, Integer.MAX_VALUE);
    return words * words + words * Long.BYTES;
  }

  private static void charge(long units) {
    if (units > NEGLIGIBLE) {
      Frames.current().burn(units);
    }
  }
}
