package dev.fermata.continuations.library;

import static java.util.Objects.requireNonNull;

import dev.fermata.continuations.runtime.Entry;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.temporal.TemporalAdjusters;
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
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A JDK method whose result is defined by its operands alone: a view such as {@code keySet()}, or a
 * combination such as {@code Comparator.comparing(key)}. The result's fields are inaccessible, so
 * it is saved as the call that made it.
 */
public record Recipe(String name, Method method) {
  private static final SortedMap<String, Recipe> ALL = new TreeMap<>();

  /** Each has a {@code Collections.unmodifiable…}. A subtype comes before its supertypes. */
  private static final List<Class<?>> KINDS_OF_VIEWS =
      List.of(
          NavigableMap.class,
          SortedMap.class,
          SequencedMap.class,
          Map.class,
          NavigableSet.class,
          SortedSet.class,
          SequencedSet.class,
          Set.class,
          List.class,
          SequencedCollection.class,
          Collection.class);

  static {
    add(TemporalAdjusters.class, "(first|last|next|previous|day|of).*");
    add(Pattern.class, "as(Match)?Predicate");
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
            BiConsumer.class,
            IntPredicate.class,
            LongPredicate.class,
            DoublePredicate.class,
            IntUnaryOperator.class,
            LongUnaryOperator.class,
            DoubleUnaryOperator.class,
            IntConsumer.class,
            LongConsumer.class,
            DoubleConsumer.class)) {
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
    Object receiver = receiverAmong(operands);
    if (receiver != null && isOverriddenBy(receiver)) {
      return call(operands); // The program may have made anything, such as a copy.
    }
    if (receiver != null
        && Derived.isUnmodifiableView(receiver)
        && Views.restsOnProgram(receiver)) {
      // Such a view asks its source, whose answer must be kept and not asked for again.
      var ofSource = operands.clone();
      ofSource[0] = Derived.sourceOf(receiver);
      return unmodifiable(make(ofSource));
    }
    return Derived.wrap(call(operands), this, operands);
  }

  /** Whether making it again would run none of a program's code but its comparators and sizes. */
  public boolean isRepeatable(@Nullable Object... operands) {
    Object receiver = receiverAmong(operands);
    if (receiver == null || Ordered.isProgramMade(receiver)) {
      return receiver == null || !isOverriddenBy(receiver);
    }
    return !Views.restsOnProgram(receiver) || Derived.isMadeBy(receiver, "subList");
  }

  Object call(@Nullable Object... operands) {
    return requireNonNull(
        Modifier.isStatic(method.getModifiers())
            ? Derived.call(method, null, operands)
            : Derived.call(method, operands[0], Arrays.copyOfRange(operands, 1, operands.length)));
  }

  private @Nullable Object receiverAmong(@Nullable Object[] operands) {
    return Modifier.isStatic(method.getModifiers()) ? null : operands[0];
  }

  private boolean isOverriddenBy(Object receiver) {
    try {
      return Ordered.isProgramMade(receiver)
          && Ordered.isProgramClass(
              receiver
                  .getClass()
                  .getMethod(method.getName(), method.getParameterTypes())
                  .getDeclaringClass());
    } catch (NoSuchMethodException e) {
      throw new LinkageError(receiver.getClass() + " has no " + method, e);
    }
  }

  /** Wraps a part of a collection as the JDK's unmodifiable view of the whole would. */
  private Object unmodifiable(Object part) {
    return KINDS_OF_VIEWS.stream()
        .filter(kind -> kind.isInstance(part))
        .filter(
            kind ->
                kind.isAssignableFrom(method.getReturnType())
                    || method.getName().equals("reversed"))
        .findFirst()
        .map(
            kind ->
                "Collections.unmodifiable%s(%s)"
                    .formatted(kind.getSimpleName(), kind.descriptorString()))
        .map(Recipe::named)
        .orElseThrow()
        .make(part);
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
