package dev.fermata.continuations.codec;

import dev.fermata.continuations.codec.Shape.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that every JVM has once it has loaded the program: literals, and all that its static
 * fields lead to. They are saved by number, so that {@code ==} still holds after a restore.
 */
final class Constants {
  private final List<Object> byNumber = new ArrayList<>();
  private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
  private final Shapes shapes;

  Constants(Shapes shapes) {
    this.shapes = shapes;
    Stream.of(
            Optional.empty(),
            OptionalInt.empty(),
            OptionalLong.empty(),
            OptionalDouble.empty(),
            List.of(),
            Collections.emptyList(),
            Collections.emptySet(),
            Collections.emptyMap(),
            Collections.emptyIterator(),
            String.CASE_INSENSITIVE_ORDER,
            BigDecimal.ZERO,
            BigDecimal.ONE,
            BigDecimal.TEN,
            BigInteger.ZERO,
            BigInteger.ONE,
            BigInteger.TEN,
            Duration.ZERO,
            Instant.EPOCH,
            ZoneOffset.UTC)
        .forEach(this::number);
  }

  /** Adds a constant and all that it holds; returns the type of the first that could change. */
  Optional<Class<?>> add(Object constant) {
    var pending = new ArrayDeque<>(List.of(constant));
    for (Object value; (value = pending.poll()) != null; ) {
      if (Leaves.isCached(value) || numbers.containsKey(value)) {
        continue;
      }
      if (!Leaves.isScalar(value) && !shapes.isHosts(value.getClass())) {
        Shape shape = shapes.of(value.getClass());
        if (shape.kind() == Kind.MUTABLE) {
          return Optional.of(value.getClass());
        }
        if (shape.kind() != Kind.VALUE) {
          Stream.of(shape.head().apply(value), shape.body().apply(value))
              .flatMap(parts -> Arrays.stream(parts.values()))
              .filter(Objects::nonNull)
              .forEach(pending::add);
        }
      }
      number(value);
    }
    return Optional.empty();
  }

  @Nullable Integer numberOf(Object value) {
    return numbers.get(value);
  }

  Object get(int number) {
    return byNumber.get(number);
  }

  int size() {
    return byNumber.size();
  }

  private void number(Object value) {
    numbers.put(value, byNumber.size());
    byNumber.add(value);
  }
}
