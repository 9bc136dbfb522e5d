package dev.fermata.continuations.library;

import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A savable iterator over an {@code EnumSet}, an {@code EnumMap} or a view of one. The JDK's own
 * never fail fast, so a {@link Cursor} could not tell that its cache is stale. Like those, this
 * goes by ordinal, over the set as it was or over the map as it is.
 */
public final class EnumCursor<E> implements Iterator<E>, View {
  private final Collection<E> source;

  /** A copy of the set, or the map itself. */
  private final Object members;

  private int ordinal;
  private @Nullable Enum<?> removable;

  EnumCursor(Collection<E> source) {
    this.source = source;
    Object origin = Views.originOf(source);
    members = origin instanceof EnumSet<?> set ? set.clone() : origin;
  }

  static boolean suits(Collection<?> source) {
    Object origin = Views.originOf(source);
    return origin instanceof EnumSet || origin instanceof EnumMap;
  }

  @Override
  public Object viewed() {
    return source;
  }

  @Override
  public boolean hasNext() {
    return advance() != null;
  }

  @Override
  @SuppressWarnings("unchecked")
  public E next() {
    Enum<?> key = advance();
    if (key == null) {
      throw new NoSuchElementException();
    }
    ordinal++;
    removable = key;
    return members instanceof EnumSet ? (E) key : before(key).next();
  }

  @Override
  public void remove() {
    Enum<?> key = removable;
    if (key == null) {
      throw new IllegalStateException();
    }
    if (members instanceof EnumSet) {
      source.remove(key);
    } else if (keys().contains(key)) {
      Iterator<E> live = before(key);
      live.next();
      live.remove();
    }
    removable = null;
  }

  @SuppressWarnings("EnumOrdinal")
  private @Nullable Enum<?> advance() {
    for (Enum<?> key : keys()) {
      if (key.ordinal() >= ordinal) {
        ordinal = key.ordinal();
        return key;
      }
    }
    ordinal = Integer.MAX_VALUE;
    return null;
  }

  /** The JDK's iterator of a map's view, about to return what belongs to this key. */
  private Iterator<E> before(Enum<?> key) {
    Iterator<E> live = source.iterator();
    for (Enum<?> earlier : keys()) {
      if (earlier == key) {
        break;
      }
      live.next();
    }
    return live;
  }

  private Set<? extends Enum<?>> keys() {
    return members instanceof EnumMap<?, ?> map ? map.keySet() : (EnumSet<?>) members;
  }
}
