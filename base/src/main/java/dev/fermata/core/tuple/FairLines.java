package dev.fermata.core.tuple;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A queue with a line for each namespace. The lines take turns, so a crowd waits behind itself.
 *
 * <p>Invariant: no line is empty.
 */
public final class FairLines<T> {
  private final Function<T, Namespace> namespaceOf;
  private final SequencedMap<Namespace, SequencedSet<T>> lines = new LinkedHashMap<>();
  private int size;

  public FairLines(Function<T, Namespace> namespaceOf) {
    this.namespaceOf = namespaceOf;
  }

  /** An item that waits already keeps its place. Returns whether it has begun a line. */
  public boolean add(T item) {
    var line = lines.computeIfAbsent(namespaceOf.apply(item), _ -> new LinkedHashSet<>());
    boolean begins = line.isEmpty();
    size += line.add(item) ? 1 : 0;
    return begins;
  }

  public void remove(T item) {
    var namespace = namespaceOf.apply(item);
    var line = lines.get(namespace);
    if (line != null && line.remove(item)) {
      size--;
      if (line.isEmpty()) {
        lines.remove(namespace);
      }
    }
  }

  public @Nullable T poll() {
    return poll(_ -> true);
  }

  /** Removes the oldest item of the next namespace that may have a turn. */
  public @Nullable T poll(Predicate<Namespace> mayHaveATurn) {
    var namespace = lines.keySet().stream().filter(mayHaveATurn).findFirst().orElse(null);
    var line = namespace == null ? null : lines.remove(namespace);
    if (line == null) {
      return null;
    }
    size--;
    var item = line.removeFirst();
    if (!line.isEmpty()) {
      lines.putLast(namespace, line);
    }
    return item;
  }

  /** The one to give up for room. The queue must not be empty. */
  public T newestOfLongestLine() {
    return Collections.max(lines.values(), Comparator.comparingInt(Set::size)).getLast();
  }

  public Set<Namespace> namespaces() {
    return Collections.unmodifiableSet(lines.keySet());
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }
}
