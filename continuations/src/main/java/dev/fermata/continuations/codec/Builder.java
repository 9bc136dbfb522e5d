package dev.fermata.continuations.codec;

import static java.util.Objects.requireNonNull;

import dev.fermata.continuations.codec.Shape.Parts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The stack machine that rebuilds a graph from the steps of a {@link Walk}. */
final class Builder implements Steps {
  private final Constants constants;
  private final List<@Nullable Object> stack = new ArrayList<>();
  private final List<Object> byNumber = new ArrayList<>();

  /**
   * The fills of collections that hash or compare their elements, to repeat if there is a cycle.
   */
  private final List<Runnable> keyedFills = new ArrayList<>();

  /** Whether any object was referred to twice. Without that there can be no cycle. */
  private boolean maybeCyclic;

  Builder(Constants constants) {
    this.constants = constants;
  }

  /**
   * Repeats the keyed fills, since a key in a cycle may have been hashed too early. Returns the
   * root.
   */
  @Nullable Object finish() {
    if (stack.size() != 1) {
      throw new IllegalStateException("the steps left " + stack.size() + " roots");
    }
    keyedFills.forEach(Runnable::run);
    return stack.getFirst();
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
    push(shape.create().apply(pop(parts)));
  }

  @Override
  public void fill(Shape shape, int parts) {
    Parts body = pop(parts);
    Object object = requireNonNull(stack.getLast());
    if (!maybeCyclic || !isKeyed(object)) {
      shape.fill().accept(object, body);
      return;
    }
    keyedFills.add(() -> shape.fill().accept(object, body));
    try {
      shape.fill().accept(object, body); // Fill now too, for objects that are built from this one.
    } catch (RuntimeException _) {
      // A key's fields are not set yet. The second fill will succeed, or throw.
    }
  }

  @Override
  public void discard(int parts) {
    pop(parts);
  }

  private static boolean isKeyed(Object object) {
    return object instanceof Set || object instanceof Map || object instanceof PriorityQueue;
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
}
