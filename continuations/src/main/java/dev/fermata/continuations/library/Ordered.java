package dev.fermata.continuations.library;

import static java.util.stream.Collectors.collectingAndThen;

import dev.fermata.continuations.runtime.Location;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Queue;
import java.util.RandomAccess;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Collections that keep insertion order, where the JDK's would go by hash, and their iterators. */
public final class Ordered {
  static final ClassValue<Boolean> OWN_HASH = declaresOwn("hashCode");
  private static final ClassValue<Boolean> OWN_ITERATOR = declaresOwn("iterator");

  private Ordered() {}

  @StandsIn(Iterable.class)
  public static <E> Iterator<E> iterator(Iterable<E> source) {
    if (!(source instanceof Collection<E> collection) || hasOwnIterator(source)) {
      return source.iterator();
    }
    return switch (collection) {
      case List<E> list when list instanceof RandomAccess -> new ListCursor<>(list, 0);
      case Queue<E> queue when !(queue instanceof List) -> new QueueCursor<>(queue);
      case Collection<E> view when !(view instanceof List) && isViewOfAQueue(view) ->
          new QueueCursor<>(view);
      case Collection<E> view when Views.restsOnProgram(view) -> PassingCursor.over(view);
      default ->
          EnumCursor.suits(collection) ? new EnumCursor<>(collection) : new Cursor<>(collection);
    };
  }

  public static boolean hasOwnIterator(Iterable<?> source) {
    return overrides(source, OWN_ITERATOR);
  }

  /** A linked list is a queue too, but its own iterator notices every change. */
  private static boolean isViewOfAQueue(Object view) {
    var source = Derived.sourceOf(view);
    return source != null
        && !(source instanceof List)
        && (source instanceof Queue || isViewOfAQueue(source));
  }

  @StandsIn(SequencedCollection.class)
  @SuppressWarnings("unchecked")
  public static <E> Iterator<E> descendingIterator(SequencedCollection<E> source) {
    return iterator((Iterable<E>) Recipe.REVERSED.make(source));
  }

  @StandsIn(List.class)
  public static <E> ListIterator<E> listIterator(List<E> list) {
    return listIterator(list, 0);
  }

  @StandsIn(List.class)
  public static <E> ListIterator<E> listIterator(List<E> list, int start) {
    return isProgramMade(list) ? list.listIterator(start) : new ListCursor<>(list, start);
  }

  @StandsIn(Map.class)
  public static <K, V> Set<Map.Entry<K, V>> entrySet(Map<K, V> map) {
    return isProgramMade(map) ? map.entrySet() : new Entries<>(map);
  }

  @StandsIn(HashMap.class)
  @SuppressWarnings("NonApiType")
  public static <K, V> HashMap<K, V> newHashMap(int size) {
    return LinkedHashMap.newLinkedHashMap(size);
  }

  @StandsIn(HashSet.class)
  @SuppressWarnings("NonApiType")
  public static <E> HashSet<E> newHashSet(int size) {
    return LinkedHashSet.newLinkedHashSet(size);
  }

  @StandsIn(Set.class)
  public static <E> Set<E> copyOf(Collection<E> elements) {
    return new FrozenSet<>(elements);
  }

  @StandsIn(Map.class)
  public static <K, V> Map<K, V> copyOf(Map<K, V> map) {
    return new FrozenMap<>(map);
  }

  @StandsIn(Map.class)
  public static Map<Object, Object> ofEntries(Map.Entry<?, ?>[] entries) {
    return FrozenMap.of(
        Stream.of(entries).flatMap(entry -> Stream.of(entry.getKey(), entry.getValue())).toArray());
  }

  @StandsIn(Collector.class)
  public static Set<Collector.Characteristics> characteristics(Collector<?, ?, ?> collector) {
    var all = collector.characteristics();
    return isProgramMade(collector) ? all : new FrozenSet<>(all);
  }

  @StandsIn(Collectors.class)
  public static <T> Collector<T, ?, Set<T>> toSet() {
    return Collectors.toCollection(LinkedHashSet::new);
  }

  @StandsIn(Collectors.class)
  public static <T> Collector<T, ?, Set<T>> toUnmodifiableSet() {
    return collectingAndThen(Ordered.<T>toSet(), FrozenSet::new);
  }

  @StandsIn(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<T, K> key, Function<T, V> value) {
    return toMap(
        key,
        value,
        (first, second) -> {
          throw new IllegalStateException(
              "Duplicate key (attempted merging values "
                  + Printed.of(first)
                  + " and "
                  + Printed.of(second)
                  + ")");
        });
  }

  @StandsIn(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<T, K> key, Function<T, V> value, BinaryOperator<V> merge) {
    return Collectors.toMap(key, value, merge, LinkedHashMap::new);
  }

  @StandsIn(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(
      Function<T, K> key, Function<T, V> value) {
    return collectingAndThen(toMap(key, value), FrozenMap::new);
  }

  @StandsIn(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(
      Function<T, K> key, Function<T, V> value, BinaryOperator<V> merge) {
    return collectingAndThen(toMap(key, value, merge), FrozenMap::new);
  }

  @StandsIn(Collectors.class)
  public static <T, K> Collector<T, ?, Map<K, List<T>>> groupingBy(Function<T, K> key) {
    return groupingBy(key, Collectors.toList());
  }

  @StandsIn(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<K, V>> groupingBy(
      Function<T, K> key, Collector<T, ?, V> group) {
    return Collectors.groupingBy(key, LinkedHashMap::new, group);
  }

  @StandsIn(Collectors.class)
  public static <T> Collector<T, ?, Map<Boolean, List<T>>> partitioningBy(Predicate<T> test) {
    return partitioningBy(test, Collectors.toList());
  }

  @StandsIn(Collectors.class)
  public static <T, V> Collector<T, ?, Map<Boolean, V>> partitioningBy(
      Predicate<T> test, Collector<T, ?, V> group) {
    return collectingAndThen(Collectors.partitioningBy(test, group), LinkedHashMap::new);
  }

  /** Whether the object is of a program's class that does not inherit this method from the JDK. */
  static boolean overrides(Object object, ClassValue<Boolean> method) {
    return isProgramMade(object) && method.get(object.getClass());
  }

  private static ClassValue<Boolean> declaresOwn(String method) {
    return new ClassValue<>() {
      @Override
      protected Boolean computeValue(Class<?> type) {
        try {
          return type.getMethod(method).getDeclaringClass().getClassLoader() != null;
        } catch (NoSuchMethodException e) {
          throw new LinkageError(type + " has no " + method, e);
        }
      }
    };
  }

  /** Whether the object is of a program's class. Such an object can be saved without a stand-in. */
  public static boolean isProgramMade(Object object) {
    return isProgramClass(object.getClass());
  }

  static boolean isProgramClass(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader != null && Location.LOADER_NAME.equals(loader.getName());
  }
}
