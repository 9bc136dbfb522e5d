package dev.fermata.continuations.library;

import java.nio.Buffer;
import java.util.Collection;
import java.util.LinkedList;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Follows an iterator, an entry or another view to the collection that it shows. */
public final class Views {
  @SuppressWarnings("JdkObsolete")
  private static final Class<?> REVERSED_LINKED_LIST = new LinkedList<>().reversed().getClass();

  private Views() {}

  /** Returns what the object is a view of, which may itself be a view, or else null. */
  static @Nullable Object viewedBy(Object object) {
    if (object.getClass() == REVERSED_LINKED_LIST) {
      return ((LinkedList<?>) object).reversed();
    }
    return object instanceof View view ? view.viewed() : Derived.sourceOf(object);
  }

  /** Returns the object at the bottom of a chain of views, which is the given one if it is none. */
  public static Object originOf(Object view) {
    Object viewed = viewedBy(view);
    return viewed == null ? view : originOf(viewed);
  }

  /** Whether it is a program's collection or a view of one, so that reading it runs that code. */
  public static boolean restsOnProgram(Object view) {
    Object origin = originOf(view);
    return (origin instanceof Collection || origin instanceof Map) && Ordered.isProgramMade(origin);
  }

  /**
   * Returns the outermost sorted view in the chain, if the chain has bounds among keys that could
   * change in place. Which keys lie within such bounds depends on when that is asked. Else null.
   */
  static @Nullable Collection<?> keysOfShiftingRange(Object view) {
    Object sorted = null;
    for (Object at = view; at != null; at = viewedBy(at)) {
      if (sorted == null && (at instanceof SortedSet || at instanceof SortedMap)) {
        sorted = at;
      }
      if (sorted != null && Derived.hasBounds(at)) {
        return !mayChangeItsOrder(originOf(at))
            ? null
            : sorted instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) sorted;
      }
    }
    return null;
  }

  private static boolean mayChangeItsOrder(Object tree) {
    return switch (tree) {
      case TreeMap<?, ?> map -> mayChangeItsOrder(map.navigableKeySet());
      case SortedSet<?> keys when !Ordered.isProgramMade(keys) ->
          keys.comparator() != null || (!keys.isEmpty() && !isValue(keys.first()));
      default -> false;
    };
  }

  /** The JDK's comparable objects never change, but for its builders and buffers. */
  private static boolean isValue(Object key) {
    return key.getClass().getClassLoader() == null
        && !(key instanceof Appendable || key instanceof Buffer);
  }
}
