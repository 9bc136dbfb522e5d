package dev.fermata.continuations.codec;

import static dev.fermata.continuations.codec.Shape.Kind.HOLDER;
import static dev.fermata.continuations.codec.Shape.Kind.MUTABLE;
import static dev.fermata.continuations.codec.Shape.built;
import static dev.fermata.continuations.codec.Shape.filled;

import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.library.Derived;
import dev.fermata.continuations.library.FrozenMap;
import dev.fermata.continuations.library.FrozenSet;
import dev.fermata.continuations.library.Recipe;
import java.util.AbstractMap.SimpleEntry;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The shapes of collections. {@code HashMap} and {@code HashSet} have none: their order could not
 * be restored, and programs only ever make the linked kinds.
 */
@SuppressWarnings({"unchecked", "rawtypes", "JdkObsolete"}) // Elements are of any type here.
final class CollectionShapes {
  static final Map<Class<?>, Shape> BY_TYPE = new HashMap<>();

  static final Shape DERIVED =
      built(
              Object.class,
              HOLDER,
              value -> new Parts(Derived.partsOf(value)),
              p -> Recipe.named(p.get(0)).make(operandsOf(p)))
          .named("Derived");

  /** For checkpoints. Every run makes the same copies, but only some runs make a restore. */
  static final Shape REPEATABLE_DERIVED =
      built(
              Object.class,
              HOLDER,
              value -> repeatable(DERIVED.head().apply(value)),
              p -> DERIVED.create().apply(repeatable(p)))
          .named(DERIVED.name());

  static {
    collection(ArrayList.class, _ -> Parts.NONE, _ -> new ArrayList<>());
    collection(LinkedList.class, _ -> Parts.NONE, _ -> new LinkedList<>());
    collection(Stack.class, _ -> Parts.NONE, _ -> new Stack<>());
    collection(ArrayDeque.class, _ -> Parts.NONE, _ -> new ArrayDeque<>());
    collection(LinkedHashSet.class, _ -> Parts.NONE, _ -> new LinkedHashSet<>());
    collection(
        TreeSet.class, s -> Parts.of(s.comparator()), p -> new TreeSet<>(p.<Comparator>get(0)));
    BY_TYPE.put(PriorityQueue.class, HeapShape.OF_QUEUE);
    map(LinkedHashMap.class, _ -> Parts.NONE, _ -> new LinkedHashMap<>());
    map(TreeMap.class, map -> Parts.of(map.comparator()), p -> new TreeMap<>(p.<Comparator>get(0)));

    alias(
        built(List.class, HOLDER, CollectionShapes::listParts, CollectionShapes::immutableList),
        List.of(),
        List.of(0),
        List.of(0).subList(0, 0),
        Collections.singletonList(0),
        Collections.nCopies(1, 0),
        Collections.unmodifiableList(new ArrayList<>()),
        Collections.unmodifiableList(new LinkedList<>()));
    alias(
        filled(
            Set.class,
            HOLDER,
            _ -> Parts.NONE,
            _ -> new FrozenSet<>(List.of()),
            CollectionShapes::elements,
            (set, parts) -> refill(((FrozenSet) set).backing(), parts)),
        new FrozenSet<>(List.of()),
        Set.of(),
        Set.of(0),
        Collections.singleton(0),
        Collections.unmodifiableSet(new LinkedHashSet<>()));
    alias(
        filled(
            Map.class,
            HOLDER,
            _ -> Parts.NONE,
            _ -> new FrozenMap<>(Map.of()),
            CollectionShapes::keysAndValues,
            (map, parts) -> refill(((FrozenMap) map).backing(), parts)),
        new FrozenMap<>(Map.of()),
        Map.of(),
        Map.of(0, 0),
        Collections.singletonMap(0, 0),
        Collections.unmodifiableMap(new LinkedHashMap<>()));
    alias(
        built(
                Map.Entry.class,
                HOLDER,
                entry -> Parts.of(entry.getKey(), entry.getValue()),
                p -> new SimpleImmutableEntry<>(p.get(0), p.get(1)))
            .named("MapEntry"),
        Map.entry(0, 0),
        new SimpleImmutableEntry<>(0, 0),
        new LinkedHashMap<>(Map.of(0, 0)).firstEntry());
    alias(
        filled(
            SimpleEntry.class,
            MUTABLE,
            entry -> Parts.of(entry.getKey()),
            p -> new SimpleEntry<>(p.get(0), null),
            entry -> Parts.of(entry.getValue()),
            (entry, p) -> entry.setValue(p.get(0))),
        new SimpleEntry<>(0, 0));
  }

  private CollectionShapes() {}

  /** Refuses the parts of a derived value if a program's own method has had a say in it. */
  private static Parts repeatable(Parts derived) {
    if (!Recipe.named(derived.get(0)).isRepeatable(operandsOf(derived))) {
      throw new Shape.Unfit("It is a view of a view of your own collection: keep a copy instead");
    }
    return derived;
  }

  private static @Nullable Object[] operandsOf(Parts derived) {
    return Arrays.copyOfRange(derived.values(), 1, derived.size());
  }

  static Shape enumSet() {
    return filled(
        EnumSet.class,
        MUTABLE,
        set -> Parts.of(typeOfAny(set.isEmpty() ? EnumSet.complementOf(set) : set)),
        p -> EnumSet.noneOf(p.<Class>get(0)),
        CollectionShapes::elements,
        CollectionShapes::refill);
  }

  /**
   * @param candidates the key types to try on an empty map, which does not reveal its own
   */
  static Shape enumMap(List<Class<?>> candidates) {
    return filled(
        EnumMap.class,
        MUTABLE,
        map -> Parts.of(typeOfAny(map.isEmpty() ? keysThatFit(map, candidates) : map.keySet())),
        p -> new EnumMap<>(p.<Class>get(0)),
        CollectionShapes::keysAndValues,
        CollectionShapes::refill);
  }

  private static Set<?> keysThatFit(EnumMap empty, List<Class<?>> candidates) {
    EnumMap trial = empty.clone();
    for (Class<?> candidate : candidates) {
      for (Object key : candidate.isEnum() ? candidate.getEnumConstants() : new Object[0]) {
        try {
          trial.put((Enum) key, key);
        } catch (ClassCastException _) {
          break;
        }
      }
    }
    return trial.keySet();
  }

  private static Class<?> typeOfAny(Set<?> constants) {
    if (constants.isEmpty()) {
      throw new Shape.Unfit("It is empty, which hides its type: use a HashMap or a HashSet");
    }
    return ((Enum<?>) constants.iterator().next()).getDeclaringClass();
  }

  /** The elements, and last whether the list allows a search for null, as only some do. */
  private static Parts listParts(List<?> list) {
    Object[] parts = list.toArray(new Object[list.size() + 1]);
    parts[list.size()] = toleratesNull(list);
    return new Parts(parts);
  }

  private static List<?> immutableList(Parts parts) {
    int size = parts.size() - 1;
    return parts.<Boolean>get(size)
        ? Arrays.stream(parts.values(), 0, size).toList()
        : List.of(Arrays.copyOf(parts.values(), size));
  }

  /** Whether the list allows null. {@code List.copyOf} returns a null-hostile list unchanged. */
  private static boolean toleratesNull(List<?> list) {
    for (int i = 0; i < list.size(); i++) {
      if (list.get(i) == null) {
        return true;
      }
    }
    return List.copyOf(list) != list;
  }

  private static <C extends Collection> void collection(
      Class<C> type, Function<C, Parts> head, Function<Parts, C> create) {
    BY_TYPE.put(
        type,
        filled(type, MUTABLE, head, create, CollectionShapes::elements, CollectionShapes::refill));
  }

  private static <M extends Map> void map(
      Class<M> type, Function<M, Parts> head, Function<Parts, M> create) {
    BY_TYPE.put(
        type,
        filled(
            type,
            MUTABLE,
            head,
            create,
            CollectionShapes::keysAndValues,
            CollectionShapes::refill));
  }

  /** Gives a shape to the classes of these samples, most of which the JDK does not name. */
  private static void alias(Shape shape, Object... samples) {
    for (Object sample : samples) {
      BY_TYPE.put(sample.getClass(), shape);
    }
  }

  private static Parts elements(Collection<?> collection) {
    return new Parts(collection.toArray());
  }

  static Parts keysAndValues(Map<?, ?> map) {
    Object[] parts = new Object[map.size() * 2];
    int next = 0;
    for (var entry : map.entrySet()) {
      parts[next++] = entry.getKey();
      parts[next++] = entry.getValue();
    }
    return new Parts(parts);
  }

  /** Whether filling this object with this shape calls methods of its keys, or its comparator. */
  static boolean hashesOrCompares(Shape shape, Object object) {
    if (object instanceof TreeMap || object instanceof TreeSet) {
      return TreeShapes.ALL.stream().noneMatch(it -> it.name().equals(shape.name()));
    }
    return Shapes.isJdk(object.getClass())
        ? object instanceof Set || object instanceof Map
        : object instanceof FrozenSet || object instanceof FrozenMap;
  }

  /** The keys of a map, or the elements of a set. */
  static Set<?> keysOf(Object collection) {
    return collection instanceof Map<?, ?> map ? map.keySet() : (Set<?>) collection;
  }

  /** A collection that cannot find one of its keys differs from its copy, which would find it. */
  static boolean findsEachKey(Object collection) {
    var keys = keysOf(collection);
    return Arrays.stream(keys.toArray()).allMatch(keys::contains);
  }

  static Shape.Unfit changedKey() {
    return new Shape.Unfit("A key has changed since it was added: remove it before changing it");
  }

  private static void refill(Collection collection, Parts parts) {
    collection.clear();
    Collections.addAll(collection, parts.values());
  }

  private static void refill(Map map, Parts parts) {
    map.clear();
    for (int i = 0; i < parts.size(); i += 2) {
      map.put(parts.get(i), parts.get(i + 1));
    }
  }
}
