package dev.fermata.continuations.library;

import static java.util.Objects.requireNonNull;

import dev.fermata.continuations.runtime.Entry;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A JDK method whose result is defined by its operands alone: a view such as {@code keySet()}, or a
 * combination such as {@code Comparator.comparing(key)}. The result's fields are inaccessible, so
 * it is saved as the call that made it.
 */
public record Recipe(String name, Method method) {
  private static final SortedMap<String, Recipe> ALL = new TreeMap<>();

  static {
    add(Map.class, "keySet|values");
    add(List.class, "subList|reversed");
    add(Deque.class, "reversed");
    add(SequencedMap.class, "reversed");
    add(SequencedCollection.class, "reversed");
    add(SortedSet.class, "(head|tail|sub)Set");
    add(SortedMap.class, "(head|tail|sub)Map");
    add(NavigableSet.class, "(head|tail|sub|descending)Set");
    add(NavigableMap.class, "(head|tail|sub|descending)Map|.*KeySet|sequencedValues|reversed");
    add(Collections.class, "unmodifiable.*|reverseOrder");
    add(Arrays.class, "asList");
    add(Map.Entry.class, "comparingBy.*");
    add(Comparator.class, "comparing.*|then.*|nulls.*|.*Order|reversed");
    for (Class<?> function :
        List.of(
            Function.class,
            BiFunction.class,
            UnaryOperator.class,
            BinaryOperator.class,
            Predicate.class,
            BiPredicate.class,
            Consumer.class,
            BiConsumer.class)) {
      add(function, "identity|andThen|compose|and|or|negate|not|isEqual|minBy|maxBy");
    }
  }

  static final Recipe REVERSED = named("SequencedCollection.reversed()");

  public static Collection<Recipe> all() {
    return Collections.unmodifiableCollection(ALL.values());
  }

  public static Recipe named(String name) {
    return requireNonNull(ALL.get(name), name);
  }

  /** Makes the call, with the receiver as the first operand if there is one. */
  public Object make(@Nullable Object... operands) {
    Object made =
        Modifier.isStatic(method.getModifiers())
            ? Derived.call(method, null, operands)
            : Derived.call(method, operands[0], Arrays.copyOfRange(operands, 1, operands.length));
    return Derived.wrap(requireNonNull(made), this, operands);
  }

  private static void add(Class<?> type, String namePattern) {
    for (Method method : type.getMethods()) {
      // A bridge has the same name here, and a wider result. Reflection lists them in any order.
      if (method.getName().matches(namePattern) && !method.isBridge()) {
        String signature = Entry.signatureOf(method);
        String name =
            method.getDeclaringClass().getSimpleName()
                + "."
                + signature.substring(0, signature.indexOf(')') + 1);
        ALL.put(name, new Recipe(name, method));
      }
    }
  }
}
