package dev.fermata.continuations.library;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The hashes that the JDK's tables get from a program's collections. The JDK's own collections hash
 * an array or an enum by its identity, where a program's code gets the number of {@link Hashes}. So
 * two equal collections would miss each other, if a table got what the program computes.
 */
public final class TableHashes {
  /** The collections whose elements are being hashed, the innermost first. */
  private record Path(Object collection, @Nullable Path outer) {
    boolean includes(Object other) {
      return collection == other || (outer != null && outer.includes(other));
    }
  }

  private static final ScopedValue<Path> PATH = ScopedValue.newInstance();

  private TableHashes() {}

  /**
   * The hash of an equal collection of the JDK's. A collection that no such one could find in plain
   * Java keeps its own: if it has another formula, contains itself, or cannot be listed.
   */
  public static int of(SelfHashing collection) {
    int own = collection.hashCode$own();
    var outer = PATH.isBound() ? PATH.get() : null;
    try {
      if ((outer != null && outer.includes(collection))
          || own != asSpecified(collection, Hashes::hashCode)) {
        return own;
      }
      return ScopedValue.where(PATH, new Path(collection, outer))
          .call(() -> asSpecified(collection, Objects::hashCode));
    } catch (RuntimeException cannotBeListed) {
      return own;
    }
  }

  private static int asSpecified(Object collection, ToIntFunction<@Nullable Object> hashes) {
    if (collection instanceof Map.Entry<?, ?> entry) {
      return hashes.applyAsInt(entry.getKey()) ^ hashes.applyAsInt(entry.getValue());
    }
    int hash = 0;
    if (collection instanceof Map<?, ?> map) {
      for (var entry : map.entrySet()) {
        hash += asSpecified(entry, hashes);
      }
    } else if (collection instanceof List<?> list) {
      hash = 1;
      for (var element : list) {
        hash = 31 * hash + hashes.applyAsInt(element);
      }
    } else {
      for (var element : (Set<?>) collection) {
        hash += hashes.applyAsInt(element);
      }
    }
    return hash;
  }
}
