package dev.fermata.continuations.library;

import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.Deque;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * An iterator over a snapshot of a queue, or of a view of one. The JDK's own may miss a change or
 * reorder the queue, and its results then depend on internal state that a checkpoint does not keep.
 */
public final class QueueCursor<E> implements Iterator<E>, View {
  private final Collection<E> queue;
  private final Object[] snapshot;
  private int position;
  private int removed;
  private boolean removable;

  QueueCursor(Collection<E> queue) {
    this.queue = queue;
    snapshot = queue.toArray();
  }

  @Override
  public Object viewed() {
    return queue;
  }

  @Override
  public boolean hasNext() {
    return position < snapshot.length;
  }

  @Override
  @SuppressWarnings("unchecked")
  public E next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    if (queue.size() != snapshot.length - removed) {
      throw new ConcurrentModificationException();
    }
    removable = true;
    return (E) snapshot[position++];
  }

  @Override
  public void remove() {
    if (!removable) {
      throw new IllegalStateException();
    }
    removable = false;
    // In a deque, the right occurrence must be removed. In a heap, the positions have changed.
    int earliest = queue instanceof Deque ? position - 1 - removed : 0;
    Iterator<E> live = queue.iterator();
    for (int index = 0; live.hasNext(); index++) {
      if (live.next() == snapshot[position - 1] && index >= earliest) {
        live.remove();
        removed++;
        return;
      }
    }
    throw new ConcurrentModificationException();
  }
}
