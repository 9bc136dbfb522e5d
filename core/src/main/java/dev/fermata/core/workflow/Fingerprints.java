package dev.fermata.core.workflow;

import dev.fermata.api.Flow;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.net.URI;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Hashes what a fork is given, so that the fork can be recognized after a rewind. The hash is the
 * same in every JVM, and takes bounded time. It reads fields, in place of calling the program's
 * {@code hashCode}. It leaves out what it cannot read, so different values may have the same hash.
 */
final class Fingerprints {
  private static final int MAX_VALUES = 256;
  private static final int MAX_DEPTH = 6;
  private static final int MAX_ELEMENTS = 32;
  private static final int MAX_PARTS = 12;
  private static final int MAX_CHARS = 1_024;

  /**
   * @param parts a hash of each of the first values in it, with records taken apart
   */
  record Fingerprint(long whole, int[] parts) {}

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Arrays.stream(type.getDeclaredFields())
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .filter(Field::trySetAccessible)
              .sorted(Comparator.comparing(Field::getName))
              .toList();
        }
      };

  private final @Nullable ClassLoader program;
  private int values;
  private long hash;
  private final IntStream.Builder parts = IntStream.builder();
  private int partCount;

  private Fingerprints(@Nullable ClassLoader program) {
    this.program = program;
  }

  /**
   * @param task the fork's code, which is one of the program's objects
   */
  static Fingerprint of(@Nullable Object value, Object task) {
    var fingerprint = new Fingerprints(task.getClass().getClassLoader());
    try {
      if (value instanceof Collection<?> members && !fingerprint.isReadByFields(value.getClass())) {
        fingerprint.addMembers(members);
      } else {
        fingerprint.addParts(value, 0);
      }
    } catch (ConcurrentModificationException _) {
      // A view of a list is out of date. That is no failure unless the program reads it.
    }
    return new Fingerprint(fingerprint.hash, fingerprint.parts.build().toArray());
  }

  /** A group is known by its members, wherever they stand in it. */
  private void addMembers(Collection<?> members) {
    var each = members.iterator();
    for (int i = 0; i < MAX_ELEMENTS && each.hasNext(); i++) {
      long before = hash;
      hash = 0;
      add(each.next(), 1);
      if (i < MAX_PARTS) {
        parts.add(Long.hashCode(hash));
      }
      mix(before);
    }
  }

  private void addParts(@Nullable Object value, int depth) {
    if (value != null && isReadByFields(value.getClass()) && depth < MAX_DEPTH) {
      if (++values <= MAX_VALUES) {
        forEachField(value, field -> addParts(field, depth + 1));
      }
      return;
    }
    long before = hash;
    hash = 0;
    add(value, depth);
    // What cannot be read, such as a flow or a handle, leaves the hash alone and is no part.
    if (hash != 0 && partCount < MAX_PARTS) {
      parts.add(Long.hashCode(Keys.mix(hash, partCount++)));
    }
    mix(before);
  }

  private void add(@Nullable Object value, int depth) {
    if (depth > MAX_DEPTH || ++values > MAX_VALUES) {
      return;
    }
    switch (value) {
      case null -> mix(0);
      case Enum<?> constant -> mix(constant.name().hashCode());
      case Object _ when isReadByFields(value.getClass()) ->
          forEachField(value, field -> add(field, depth + 1));
      case Long number -> mix(number);
      case Integer _, Short _, Byte _, Character _, Boolean _, Float _ -> mix(value.hashCode());
      case Double number -> mix(Double.doubleToLongBits(number));
      case String text -> addText(text);
      case UUID _, URI _, Currency _, Locale _, Charset _, Pattern _, MathContext _ ->
          addText(value.toString());
      case OptionalInt _, OptionalLong _, OptionalDouble _ -> addText(value.toString());
      case BigInteger number -> addNumber(number);
      case BigDecimal number -> {
        mix(number.scale());
        addNumber(number.unscaledValue());
      }
      case Map<?, ?> map -> add(map.entrySet(), depth);
      case Optional<?> optional -> add(optional.orElse(null), depth + 1);
      case Map.Entry<?, ?> entry -> {
        add(entry.getKey(), depth + 1);
        add(entry.getValue(), depth + 1);
      }
      case Collection<?> collection -> {
        var elements = collection.iterator();
        for (int i = 0; i < MAX_ELEMENTS && elements.hasNext(); i++) {
          add(elements.next(), depth + 1);
        }
      }
      default -> {
        if (value.getClass().getPackageName().equals("java.time")) {
          addText(value.toString());
        } else if (value.getClass().isArray()) {
          for (int i = 0; i < Math.min(Array.getLength(value), MAX_ELEMENTS); i++) {
            add(Array.get(value, i), depth + 1);
          }
        }
      }
    }
  }

  /** A string's own hash alone is too easily the same for two texts. */
  private void addText(String text) {
    mix(text.hashCode());
    for (int i = 0; i < Math.min(text.length(), MAX_CHARS); i++) {
      mix(text.charAt(i));
    }
  }

  private void addNumber(BigInteger number) {
    mix(number.longValue());
    mix(number.hashCode());
  }

  private boolean isReadByFields(Class<?> type) {
    return !type.isArray()
        && !Enum.class.isAssignableFrom(type)
        && (type.getClassLoader() == program
            || (type.isRecord() && type.getPackageName().equals(Flow.class.getPackageName())));
  }

  private static void forEachField(Object value, Consumer<@Nullable Object> action) {
    try {
      for (var field : FIELDS.get(value.getClass())) {
        action.accept(field.get(value));
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  private void mix(long value) {
    hash = Keys.mix(hash, value);
  }
}
