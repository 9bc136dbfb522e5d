package dev.fermata.continuations.library;

import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.ListIterator;
import java.util.NoSuchElementException;
import java.util.Objects;

/** A list's iterator that is only an index, and so can be saved. */
public final class ListCursor<E> implements ListIterator<E>, View {
  private static final int NONE = -1;

  private final List<E> list;
  private int size;
  private int next;
  private int last = NONE;

  ListCursor(List<E> list, int start) {
    this.list = list;
    size = list.size();
    next = Objects.checkIndex(start, size + 1);
  }

  @Override
  public Object viewed() {
    return list;
  }

  @Override
  public boolean hasNext() {
    return next != list.size();
  }

  @Override
  public boolean hasPrevious() {
    return next > 0;
  }

  @Override
  public int nextIndex() {
    return next;
  }

  @Override
  public int previousIndex() {
    return next - 1;
  }

  @Override
  public E next() {
    E element = visit(next);
    next++;
    return element;
  }

  @Override
  public E previous() {
    E element = visit(next - 1);
    next--;
    return element;
  }

  @Override
  public void set(E element) {
    list.set(lastVisited(), element);
  }

  @Override
  public void remove() {
    list.remove(lastVisited());
    next = last;
    last = NONE;
    size--;
  }

  @Override
  public void add(E element) {
    requireSameSize();
    list.add(next, element);
    next++;
    last = NONE;
    size++;
  }

  private E visit(int index) {
    requireSameSize();
    if (index < 0 || index >= size) {
      throw new NoSuchElementException();
    }
    last = index;
    return list.get(index);
  }

  private int lastVisited() {
    if (last == NONE) {
      throw new IllegalStateException();
    }
    requireSameSize();
    return last;
  }

  private void requireSameSize() {
    if (list.size() != size) {
      throw new ConcurrentModificationException();
    }
  }
}
