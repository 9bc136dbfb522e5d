package dev.fermata.core.port;

import static dev.fermata.core.port.Invariants.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Items in the order in which they were added, each with a number. An item brings its own {@link
 * Link}, so finding or removing it takes no lookup.
 */
public final class IntrusiveList<T> {
  /** An item's place in one list at a time. */
  public static final class Link<T> {
    public final T item;

    /** Means what its list says, and nothing while the item is not listed. */
    public long value;

    private @Nullable IntrusiveList<T> list;
    private @Nullable Link<T> earlier;
    private @Nullable Link<T> later;

    public Link(T item) {
      this.item = item;
    }

    public boolean isListed() {
      return list != null;
    }

    /** Null unless it is listed. */
    public @Nullable IntrusiveList<T> list() {
      return list;
    }

    public @Nullable Link<T> later() {
      return later;
    }

    /** Takes it from its list, and returns whether it was listed. */
    public boolean remove() {
      if (list == null) {
        return false;
      }
      list.join(earlier, later);
      list.size--;
      list = null;
      earlier = later = null;
      return true;
    }
  }

  private @Nullable Link<T> first;
  private @Nullable Link<T> last;
  private int size;

  /** An item that is listed here already keeps its place and its value. */
  public void add(Link<T> link, long value) {
    if (link.list == this) {
      return;
    }
    invariant(link.list == null, "%s is in two lists", link.item);
    link.list = this;
    link.value = value;
    join(last, link);
    last = link;
    size++;
  }

  /** Makes the item the last, wherever it was listed. */
  public void putLast(Link<T> link, long value) {
    if (link != last) {
      var _ = link.remove();
      add(link, value);
    }
    link.value = value;
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public Link<T> first() {
    return Objects.requireNonNull(first);
  }

  public List<T> toList() {
    var items = new ArrayList<T>(size);
    for (var link = first; link != null; link = link.later) {
      items.add(link.item);
    }
    return items;
  }

  private void join(@Nullable Link<T> earlier, @Nullable Link<T> later) {
    if (earlier == null) {
      first = later;
    } else {
      earlier.later = later;
    }
    if (later == null) {
      last = earlier;
    } else {
      later.earlier = earlier;
    }
  }
}
