package dev.fermata.continuations.codec;

import dev.fermata.continuations.codec.Shape.Kind;
import dev.fermata.continuations.library.Derived;
import dev.fermata.continuations.library.Ordered;
import dev.fermata.continuations.library.Wrappers;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.stream.Collector;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that every JVM has once it has loaded the program: literals, and everything reachable
 * from static fields. They are saved by number, so that {@code ==} still holds after a restore.
 */
final class Constants {
  private final List<Object> byNumber = new ArrayList<>();
  private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
  private final Shapes shapes;

  /**
   * What the host's records hold. These are numbered apart, since a checkpoint's header counts the
   * others.
   */
  private final List<Object> inner = new ArrayList<>();

  private final IdentityHashMap<Object, Integer> innerNumbers = new IdentityHashMap<>();

  final Shape innerShape =
      Shape.built(
              Object.class,
              Kind.VALUE,
              value -> Shape.Parts.of(innerNumbers.get(value), inner.size()),
              p -> inner(p.<Integer>get(0), p.<Integer>get(1)))
          .named("InnerConstant");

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

  /** An object, and the rules that apply on the path to it from a static field. */
  private record Visit(Object value, int readOnlyLevels, boolean inLibrary) {}

  /**
   * Adds a constant and all that it holds. Returns the type of the first mutable object, if any.
   */
  Optional<Class<?>> add(Object constant, ConstantRules rules) {
    return walk(constant, rules, false);
  }

  /** Like {@link #add}, but also looks inside the host's records. */
  Optional<Class<?>> inspect(Object constant, ConstantRules rules) {
    return walk(constant, rules, true);
  }

  private Optional<Class<?>> walk(Object constant, ConstantRules rules, boolean inspecting) {
    var seen = new IdentityHashMap<Object, Visit>();
    var pending = new ArrayDeque<Visit>();
    pending.add(new Visit(constant, rules.readOnlyLevels(), rules.ofLibrary()));
    for (Visit visit; (visit = pending.poll()) != null; ) {
      Object value = visit.value;
      var earlier = seen.get(value);
      boolean cached = Leaves.isCached(value) && !(inspecting && IdentityShapes.isNewBox(value));
      if (cached || (earlier != null && !isStricter(visit, earlier))) {
        continue;
      }
      seen.put(value, visit);
      boolean hosts = shapes.isHosts(value.getClass());
      boolean opened = inspecting && (value instanceof Record || value instanceof Throwable);
      if (!Leaves.isScalar(value)
          && (!hosts || opened)
          && !descend(
              hosts ? new Visit(value, 0, visit.inLibrary) : visit, rules, inspecting, pending)) {
        return Optional.of(value.getClass());
      }
      if (!inspecting && !numbers.containsKey(value)) {
        number(value);
      } else if (!numbers.containsKey(value)
          && innerNumbers.putIfAbsent(value, inner.size()) == null) {
        inner.add(value);
      }
    }
    return Optional.empty();
  }

  private static boolean isStricter(Visit visit, Visit earlier) {
    return !visit.inLibrary && (earlier.inLibrary || visit.readOnlyLevels < earlier.readOnlyLevels);
  }

  /** Queues the object's parts. Returns false if the object is not allowed in a constant. */
  private boolean descend(
      Visit visit, ConstantRules rules, boolean inspecting, Queue<Visit> pending) {
    Object value = visit.value;
    Class<?> type = value.getClass();
    Shape shape = shapes.of(type);
    boolean jdk = type.isArray() || Shapes.isJdk(type);
    boolean library = rules.isLibrary().test(type) || (visit.inLibrary && !shapes.isProgram(type));
    if (shape.kind() == Kind.MUTABLE) {
      if (!library && (!jdk || visit.readOnlyLevels == 0 || !isContainer(value))) {
        return false;
      }
      // An empty array cannot change, and is often given to toArray.
      if (!type.isArray() || Array.getLength(value) > 0) {
        rules.guard().accept(value);
      }
    }
    if (shape.kind() == Kind.VALUE || (type.isArray() && type.componentType().isPrimitive())) {
      return true;
    }
    int levels = Derived.isUnmodifiableView(value) ? 1 : Math.max(0, visit.readOnlyLevels - 1);
    if (Derived.isDerived(type) && visit.readOnlyLevels > 0) {
      levels = visit.readOnlyLevels; // Such as Arrays.asList.
    }
    try {
      for (var parts : List.of(shape.head().apply(value), shape.body().apply(value))) {
        for (Object part : parts.values()) {
          if (part != null) {
            pending.add(new Visit(part, levels, library));
          }
        }
      }
      return true;
    } catch (Shape.Unfit _) {
      contentsOf(value).forEach(part -> pending.add(new Visit(part, 0, library)));
      return library && !(inspecting && mayHideObjects(value));
    }
  }

  /**
   * What an object without a shape hands out, in an order that every JVM agrees on: the loader
   * gives a library only collections whose order is deterministic.
   */
  private static Stream<?> contentsOf(Object value) {
    Object wrapped = Wrappers.sourceOf(value);
    if (wrapped != null) {
      return Stream.of(wrapped);
    }
    Stream<?> contents =
        switch (value) {
          case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
          case Collection<?> elements -> elements.stream();
          case Map.Entry<?, ?> entry -> Stream.of(entry.getKey(), entry.getValue());
          case Collector<?, ?, ?> it ->
              Stream.of(it.supplier(), it.accumulator(), it.combiner(), it.finisher())
                  .filter(Constants::isAProgramsWithState);
          default -> Stream.empty();
        };
    return contents.filter(Objects::nonNull);
  }

  private static boolean isAProgramsWithState(Object function) {
    return Ordered.isProgramMade(function)
        && ObjectShapes.ofOwnFields(function.getClass()).body().apply(function).size() > 0;
  }

  /** Nothing can look into one of the JDK's lambdas. */
  private static boolean mayHideObjects(Object value) {
    return value.getClass().isHidden()
        && Arrays.stream(value.getClass().getDeclaredFields())
            .anyMatch(it -> !Modifier.isStatic(it.getModifiers()) && !it.getType().isPrimitive());
  }

  private static boolean isContainer(Object value) {
    return value.getClass().isArray() || value instanceof Collection || value instanceof Map;
  }

  @Nullable Integer numberOf(Object value) {
    return numbers.get(value);
  }

  /**
   * A checkpoint's header counts only the other constants, so the count of these is checked here.
   */
  private Object inner(int number, int count) {
    if (count != inner.size()) {
      throw new IllegalArgumentException("its program had other constants");
    }
    return inner.get(number);
  }

  boolean isInner(Object value) {
    return innerNumbers.containsKey(value);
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
