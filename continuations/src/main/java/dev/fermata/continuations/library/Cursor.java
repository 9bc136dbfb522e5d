package dev.fermata.continuations.library;

import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * A savable iterator, whose state is a position in its collection. The JDK's iterator is only a
 * cache, which a checkpoint omits. So concurrent modification is detected by the size alone.
 */
public final class Cursor<E> implements Iterator<E>, View {
  private final Collection<E> source;
  private int size;
  private int position;
  private boolean removable;
  private transient @Nullable Iterator<E> cached;

  Cursor(Collection<E> source) {
    this.source = source;
    size = source.size();
  }

  @Override
  public Object viewed() {
    return source;
  }

  @Override
  public boolean hasNext() {
    return position < size;
  }

  @Override
  public E next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    E element;
    try {
      element = atPosition().next();
    } catch (ConcurrentModificationException e) {
      cached = null; // Go on just as a restored cursor would.
      element = atPosition().next();
    }
    position++;
    removable = true;
    return element;
  }

  @Override
  public void remove() {
    if (!removable) {
      throw new IllegalStateException();
    }
    try {
      atPosition().remove();
    } catch (ConcurrentModificationException e) {
      cached = null;
      atPosition().remove();
    }

    removable = false;
    position--;
    size--;
  }

  private Iterator<E> atPosition() {
    if (source.size() != size) {
      throw new ConcurrentModificationException();
    }
    if (cached == null) {
      cached = source.iterator();
      for (int i = 0; i < position; i++) {
        cached.next();
      }
    }
    return cached;
  }
}
