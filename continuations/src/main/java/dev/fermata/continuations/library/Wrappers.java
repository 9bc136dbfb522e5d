package dev.fermata.continuations.library;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what is behind a synchronized or checked view, which it does not tell, so that {@link
 * Printed} can use a program's own {@code toString}. The views stay the JDK's own objects.
 */
public final class Wrappers {
  /** A weak key that goes by identity, since a view's own hash follows its contents. */
  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object view, @Nullable ReferenceQueue<Object> queue) {
      super(view, queue);
      hash = System.identityHashCode(view);
    }

    @Override
    public boolean equals(Object other) {
      Object view = get();
      return other == this || (view != null && other instanceof Key key && key.refersTo(view));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

  /** The sources are weak too, since one may hold its view. Each view keeps its source alive. */
  private static final Map<Key, WeakReference<Object>> SOURCES = new ConcurrentHashMap<>();

  private Wrappers() {}

  /**
   * Returns what a view takes its text from: the source of a synchronized, checked or unmodifiable
   * one, and for a part of such a view, that part of the source. Anything else is returned as it
   * is.
   */
  static Object unwrapped(Object value) {
    Object source = Derived.isUnmodifiableView(value) ? Derived.sourceOf(value) : sourceOf(value);
    if (source != null) {
      return unwrapped(source);
    }
    if (value instanceof Entries<?, ?> entries
        && unwrapped(entries.viewed()) instanceof Map<?, ?> map
        && Ordered.isProgramMade(map)) {
      return map.entrySet();
    }
    Object whole =
        value instanceof Collection || value instanceof Map ? Derived.sourceOf(value) : null;
    Object own = whole == null ? null : unwrapped(whole);
    if (own == null || own == whole || !Ordered.isProgramMade(own)) {
      return value;
    }
    var parts = Derived.partsOf(value);
    parts[1] = own;
    return Recipe.named(String.valueOf(parts[0])).make(Arrays.copyOfRange(parts, 1, parts.length));
  }

  /** Returns null unless it is a view of something that may have a text of its own. */
  public static @Nullable Object sourceOf(Object view) {
    var source = SOURCES.isEmpty() ? null : SOURCES.get(new Key(view, null));
    return source == null ? null : source.get();
  }

  private static <T> T noted(T view, Object source) {
    for (Object gone; (gone = COLLECTED.poll()) != null; ) {
      SOURCES.remove(gone);
    }
    if (Ordered.isProgramClass(source.getClass())
        || Derived.isDerived(source.getClass())
        || sourceOf(source) != null) {
      SOURCES.put(new Key(view, COLLECTED), new WeakReference<>(source));
    }
    return view;
  }

  @StandsIn(Collections.class)
  public static <E> Collection<E> synchronizedCollection(Collection<E> source) {
    return noted(Collections.synchronizedCollection(source), source);
  }

  @StandsIn(Collections.class)
  public static <E> List<E> synchronizedList(List<E> source) {
    return noted(Collections.synchronizedList(source), source);
  }

  @StandsIn(Collections.class)
  public static <E> Set<E> synchronizedSet(Set<E> source) {
    return noted(Collections.synchronizedSet(source), source);
  }

  @StandsIn(Collections.class)
  public static <E> SortedSet<E> synchronizedSortedSet(SortedSet<E> source) {
    return noted(Collections.synchronizedSortedSet(source), source);
  }

  @StandsIn(Collections.class)
  public static <E> NavigableSet<E> synchronizedNavigableSet(NavigableSet<E> source) {
    return noted(Collections.synchronizedNavigableSet(source), source);
  }

  @StandsIn(Collections.class)
  public static <K, V> Map<K, V> synchronizedMap(Map<K, V> source) {
    return noted(Collections.synchronizedMap(source), source);
  }

  @StandsIn(Collections.class)
  public static <K, V> SortedMap<K, V> synchronizedSortedMap(SortedMap<K, V> source) {
    return noted(Collections.synchronizedSortedMap(source), source);
  }

  @StandsIn(Collections.class)
  public static <K, V> NavigableMap<K, V> synchronizedNavigableMap(NavigableMap<K, V> source) {
    return noted(Collections.synchronizedNavigableMap(source), source);
  }

  @StandsIn(Collections.class)
  public static <E> Collection<E> checkedCollection(Collection<E> source, Class<E> type) {
    return noted(Collections.checkedCollection(source, type), source);
  }

  @StandsIn(Collections.class)
  public static <E> List<E> checkedList(List<E> source, Class<E> type) {
    return noted(Collections.checkedList(source, type), source);
  }

  @StandsIn(Collections.class)
  public static <E> Queue<E> checkedQueue(Queue<E> source, Class<E> type) {
    return noted(Collections.checkedQueue(source, type), source);
  }

  @StandsIn(Collections.class)
  public static <E> Set<E> checkedSet(Set<E> source, Class<E> type) {
    return noted(Collections.checkedSet(source, type), source);
  }

  @StandsIn(Collections.class)
  public static <E> SortedSet<E> checkedSortedSet(SortedSet<E> source, Class<E> type) {
    return noted(Collections.checkedSortedSet(source, type), source);
  }

  @StandsIn(Collections.class)
  public static <E> NavigableSet<E> checkedNavigableSet(NavigableSet<E> source, Class<E> type) {
    return noted(Collections.checkedNavigableSet(source, type), source);
  }

  @StandsIn(Collections.class)
  public static <K, V> Map<K, V> checkedMap(Map<K, V> source, Class<K> keys, Class<V> values) {
    return noted(Collections.checkedMap(source, keys, values), source);
  }

  @StandsIn(Collections.class)
  public static <K, V> SortedMap<K, V> checkedSortedMap(
      SortedMap<K, V> source, Class<K> keys, Class<V> values) {
    return noted(Collections.checkedSortedMap(source, keys, values), source);
  }

  @StandsIn(Collections.class)
  public static <K, V> NavigableMap<K, V> checkedNavigableMap(
      NavigableMap<K, V> source, Class<K> keys, Class<V> values) {
    return noted(Collections.checkedNavigableMap(source, keys, values), source);
  }
}
