package dev.fermata.continuations.library;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * A savable iterator, whose state is a position in its collection. The JDK's iterator is only a
 * cache, which a checkpoint omits. So concurrent modification is detected by the size alone.
 *
 * <p>Invariant: the collection is the JDK's, so going to the position runs none of a program's code
 * but a comparator. Where that decides which keys a range has, a restored cursor goes there at
 * once.
 */
public final class Cursor<E> implements Iterator<E>, View {
  private final Collection<E> source;
  private int size;
  private int position;
  private boolean removable;
  private transient @Nullable Iterator<E> cached;

  /** The keys over which the cache goes, if they are those of a range that may shift. */
  private transient Object @Nullable [] range;

  Cursor(Collection<E> source) {
    this.source = source;
    size = source.size();
    resume();
  }

  /** Called once a new, restored or copied cursor and its collection are whole. */
  public void resume() {
    if (Views.restsOnProgram(source)) {
      throw new IllegalStateException("a cursor cannot go through a program's collection again");
    }
    if (Views.keysOfShiftingRange(source) != null && source.size() == size) {
      seek();
    }
  }

  /** Whether {@link #wouldComeBack} can be false. */
  public boolean isInShiftingRange() {
    return range != null;
  }

  /** Whether a restored cursor would find the same keys. This calls the range's comparator. */
  public boolean wouldComeBack() {
    var keys = Views.keysOfShiftingRange(source);
    if (range == null || keys == null) {
      return true;
    }
    var begunWith = Collections.newSetFromMap(new IdentityHashMap<>());
    Collections.addAll(begunWith, range);
    var now = Arrays.asList(keys.toArray());
    return now.size() == size && begunWith.containsAll(now);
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
    // Counting a range again would count keys that have been changed in place.
    if ((cached == null || range == null) && source.size() != size) {
      throw new ConcurrentModificationException();
    }
    return cached == null ? seek() : cached;
  }

  private Iterator<E> seek() {
    var keys = Views.keysOfShiftingRange(source);
    range = keys == null ? null : keys.toArray();
    var fresh = source.iterator();
    for (int i = 0; i < position; i++) {
      fresh.next();
    }
    cached = fresh;
    return fresh;
  }
}
