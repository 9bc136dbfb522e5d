package dev.fermata.continuations.library;

import java.util.AbstractMap;
import java.util.AbstractSequentialList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * An iterator over a view of a program's own collection. It holds that collection's iterator, which
 * is saved as it is, since going to its position again would run the program's code twice.
 */
public final class PassingCursor<E> implements Iterator<E>, View {
  /** What it makes of the elements that it gets. Checkpoints hold these names. */
  private enum Mode {
    AS_THEY_ARE,
    READ_ONLY,
    READ_ONLY_ENTRIES,
    KEYS,
    VALUES
  }

  private final Collection<E> view;
  private final Iterator<?> inner;
  private final Mode mode;

  private PassingCursor(Collection<E> view, Iterator<?> inner, Mode mode) {
    this.view = view;
    this.inner = inner;
    this.mode = mode;
  }

  /** The view {@link Views#restsOnProgram}, and has the JDK's {@code iterator}. */
  static <E> Iterator<E> over(Collection<E> view) {
    Object source = Views.viewedBy(view);
    if (view instanceof AbstractSequentialList) {
      return view.iterator(); // That is the program's own list iterator.
    } else if (Derived.isUnmodifiableView(view) && source instanceof Iterable<?> elements) {
      return new PassingCursor<>(view, Ordered.iterator(elements), Mode.READ_ONLY);
    } else if (view instanceof List<E> list) {
      return new ListCursor<>(list, 0);
    } else if (view instanceof Entries
        && source != null
        && Derived.isUnmodifiableView(source)
        && Derived.sourceOf(source) instanceof Map<?, ?> map) {
      return new PassingCursor<>(view, entriesOf(map), Mode.READ_ONLY_ENTRIES);
    } else if (source instanceof AbstractMap<?, ?> map && Derived.isMadeBy(view, "keySet")) {
      return new PassingCursor<>(view, entriesOf(map), Mode.KEYS);
    } else if (source instanceof AbstractMap<?, ?> map && Derived.isMadeBy(view, "values")) {
      return new PassingCursor<>(view, entriesOf(map), Mode.VALUES);
    }
    // The JDK's iterator cannot be saved, so there is no checkpoint while it is held.
    return new PassingCursor<>(view, view.iterator(), Mode.AS_THEY_ARE);
  }

  private static Iterator<?> entriesOf(Map<?, ?> map) {
    return Ordered.iterator(Ordered.entrySet(map));
  }

  @Override
  public Object viewed() {
    return view;
  }

  @Override
  public boolean hasNext() {
    return inner.hasNext();
  }

  @Override
  @SuppressWarnings("unchecked")
  public E next() {
    Object next = inner.next();
    return (E)
        switch (mode) {
          case AS_THEY_ARE, READ_ONLY -> next;
          case READ_ONLY_ENTRIES -> new ReadOnlyEntry<>((Map.Entry<?, ?>) next);
          case KEYS -> ((Map.Entry<?, ?>) next).getKey();
          case VALUES -> ((Map.Entry<?, ?>) next).getValue();
        };
  }

  @Override
  public void remove() {
    switch (mode) {
      case AS_THEY_ARE, KEYS, VALUES -> inner.remove();
      case READ_ONLY, READ_ONLY_ENTRIES -> throw new UnsupportedOperationException();
    }
  }
}
