package dev.fermata.continuations.library;

import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/** A program's {@code Set.of}, in insertion order. The JDK's order differs in each JVM. */
public final class FrozenSet<E> extends AbstractSet<E> {
  private final Set<E> elements = new LinkedHashSet<>();

  public FrozenSet(Collection<? extends E> source) {
    source.forEach(element -> elements.add(Objects.requireNonNull(element)));
  }

  public static Set<Object> of(Object[] elements) {
    var set = new FrozenSet<>(Arrays.asList(elements));
    if (set.size() != elements.length) {
      throw new IllegalArgumentException("duplicate element");
    }
    return set;
  }

  /** The set behind this one, for a restore to fill. */
  public Set<E> backing() {
    return elements;
  }

  @Override
  public int size() {
    return elements.size();
  }

  @Override
  public boolean contains(Object element) {
    return elements.contains(element);
  }

  @Override
  public Iterator<E> iterator() {
    return Collections.unmodifiableSet(elements).iterator();
  }
}
