package dev.fermata.continuations.codec;

import static java.util.Objects.requireNonNull;

import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.library.Cursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** The stack machine that rebuilds a graph from the steps of a {@link Walk}. */
final class Builder implements Steps {
  private static final String LIST_HOLDS_ITS_VIEW =
      "A subList is reached from an element of its own list: keep a copy of it instead";

  private final Constants constants;
  private final List<@Nullable Object> stack = new ArrayList<>();
  private final List<Object> byNumber = new ArrayList<>();

  /** The collections that hash or compare their elements, and may be part of a cycle. */
  private final List<KeyedFill> keyedFills = new ArrayList<>();

  /** The views of lists that may have been made before their lists were filled. */
  private final List<List<?>> listViews = new ArrayList<>();

  private final Postponed postponed = new Postponed();

  /** Whether any object was referred to twice. Without that there can be no cycle. */
  private boolean maybeCyclic;

  Builder(Constants constants) {
    this.constants = constants;
  }

  /**
   * Returns the root.
   *
   * @throws Shape.Unfit if a collection in a cycle has not come back as it was
   */
  @Nullable Object finish() {
    if (stack.size() != 1) {
      throw new IllegalStateException("the steps left " + stack.size() + " roots");
    }
    postponed.finish(this::made, this::fill, this::refillBroken);
    try {
      for (var view : listViews) {
        var _ = view.size();
      }
    } catch (ConcurrentModificationException _) {
      throw new Shape.Unfit(LIST_HOLDS_ITS_VIEW);
    }
    settleKeyedFills();
    reconnect();
    return Postponed.valueOf(stack.getFirst());
  }

  /**
   * Fills again until each collection is whole. A key in a cycle may have been hashed too early,
   * and a comparator may look in a collection that is itself not whole yet.
   */
  private void settleKeyedFills() {
    List<KeyedFill> before = List.of();
    for (int round = 0; ; round++) {
      var broken = keyedFills.stream().filter(fill -> !fill.isWhole()).toList();
      if (broken.isEmpty()) {
        return;
      } else if (broken.equals(before) || round > keyedFills.size()) {
        throw new Shape.Unfit(
            "The keys of a collection cannot be hashed or compared until it is filled: let"
                + " hashCode and comparators look elsewhere");
      }
      broken.forEach(KeyedFill::attempt);
      before = broken;
    }
  }

  /** Gives entries and cursors their places in collections, which are whole by now. */
  private void reconnect() {
    for (Object numbered : byNumber) {
      switch (Postponed.valueOf(numbered)) {
        case LiveEntries.Attachment attachment -> attachment.apply();
        case Cursor<?> cursor -> cursor.resume();
        case null, default -> {}
      }
    }
  }

  private void refillBroken() {
    keyedFills.stream().filter(fill -> !fill.isWhole()).forEach(KeyedFill::attempt);
  }

  @Override
  public void cached(@Nullable Object value) {
    stack.add(value);
  }

  @Override
  public void constant(int number) {
    stack.add(constants.get(number));
  }

  @Override
  public void leaf(Object value) {
    push(
        switch (value) {
          case byte[] bytes -> bytes.clone();
          case long[] longs -> longs.clone();
          default -> value;
        });
  }

  @Override
  public void again(int number) {
    Object object = byNumber.get(number);
    maybeCyclic |= !Leaves.isLeaf(object);
    stack.add(object);
  }

  @Override
  public void create(Shape shape, int parts) {
    Parts head = pop(parts);
    Object object = postponed.isAmong(head) ? null : made(shape, head);
    push(object == null ? postponed.create(shape, head) : object);
  }

  /** Returns null for a range whose bounds cannot be compared yet. */
  private @Nullable Object made(Shape shape, Parts head) {
    if (!maybeCyclic || !shape.name().equals(CollectionShapes.DERIVED.name())) {
      return shape.create().apply(head);
    }
    try {
      Object derived = shape.create().apply(head);
      if (derived instanceof List<?> view) {
        listViews.add(view);
      }
      return derived;
    } catch (RuntimeException e) {
      Object source = head.get(1);
      if (source instanceof SortedSet || source instanceof SortedMap) {
        return null;
      }
      throw e instanceof IndexOutOfBoundsException ? new Shape.Unfit(LIST_HOLDS_ITS_VIEW) : e;
    }
  }

  @Override
  public void fill(Shape shape, int parts) {
    Parts body = pop(parts);
    Object object = requireNonNull(stack.getLast());
    if (!postponed.takesFill(shape, object, body)) {
      fill(shape, object, body);
    }
  }

  private void fill(Shape shape, Object object, Parts body) {
    if (!maybeCyclic || !CollectionShapes.hashesOrCompares(shape, object)) {
      shape.fill().accept(object, body);
      return;
    }
    var fill = new KeyedFill(shape, object, body);
    keyedFills.add(fill);
    fill.attempt();
  }

  @Override
  public void discard(int parts) {
    pop(parts);
  }

  private void push(Object object) {
    byNumber.add(object);
    stack.add(object);
  }

  private Parts pop(int count) {
    if (count == 0) {
      return Parts.NONE;
    }
    var top = stack.subList(stack.size() - count, stack.size());
    var parts = new Parts(top.toArray());
    top.clear();
    return parts;
  }

  /** Not a record, since its {@code equals} must not run that of a half-built collection. */
  private static final class KeyedFill {
    private final Shape shape;
    private final Object collection;
    private final Parts body;

    KeyedFill(Shape shape, Object collection, Parts body) {
      this.shape = shape;
      this.collection = collection;
      this.body = body;
    }

    void attempt() {
      try {
        shape.fill().accept(collection, body);
      } catch (RuntimeException _) {
        // What a key or the comparator needs is not there yet, so the collection is not whole.
      }
    }

    /** Whether it finds each of its keys, and is taken apart into the very same parts. */
    boolean isWhole() {
      try {
        var now = shape.body().apply(collection);
        return CollectionShapes.findsEachKey(collection)
            && Arrays.equals(now.values(), body.values(), (a, b) -> a == b ? 0 : 1);
      } catch (RuntimeException _) {
        return false;
      }
    }
  }
}
