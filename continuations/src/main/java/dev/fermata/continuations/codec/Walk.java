package dev.fermata.continuations.codec;

import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.library.Live;
import dev.fermata.continuations.runtime.Continuation;
import dev.fermata.continuations.runtime.Location;
import java.util.ArrayDeque;
import java.util.ConcurrentModificationException;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Traverses a graph depth first, without recursion, and emits the steps that rebuild it. */
final class Walk {
  /** Only a head that refers back to its own object, as a host's might, nests this deeply. */
  private static final int MAX_DEPTH = 4_000_000;

  private final Constants constants;
  private final Function<Object, Shape> shapeOf;
  private final boolean exactly;
  private final Steps steps;
  private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>(16);
  private final Deque<Visit> path = new ArrayDeque<>(4);
  private @Nullable LiveEntries entries;

  /** An object whose head or body is being traversed. */
  private static final class Visit {
    final Object object;
    final Shape shape;
    Parts parts = Parts.NONE;
    int next;
    boolean created;

    Visit(Object object, Shape shape) {
      this.object = object;
      this.shape = shape;
    }
  }

  /**
   * With {@code exactly}, inner constants, interned strings and boxes made with {@code new} are not
   * treated as leaves, and {@code shapeOf} gets them. Without it, which is for a copy, entries go
   * without their maps where they can.
   */
  Walk(Constants constants, boolean exactly, Function<Object, Shape> shapeOf, Steps steps) {
    this.exactly = exactly;
    this.constants = constants;
    this.shapeOf = shapeOf;
    this.steps = steps;
  }

  /** Returns how many objects there were. */
  int from(@Nullable Object root) {
    try {
      reach(root);
      finishPath();
      if (entries != null) {
        for (var attachment : entries.attachments(this::isReached)) {
          begin(attachment, LiveEntries.ATTACHMENT);
          finishPath();
          steps.discard(1);
        }
      }
      return numbers.size();
    } catch (Shape.Unfit e) {
      throw refusal(e.getMessage());
    } catch (ConcurrentModificationException e) {
      throw refusal("The collection behind this view has changed: take the view again");
    }
  }

  private void finishPath() {
    for (Visit visit; (visit = path.peek()) != null; ) {
      advance(visit);
    }
  }

  private boolean isReached(Object object) {
    return numbers.containsKey(object)
        || constants.numberOf(object) != null
        || constants.isInner(object);
  }

  private void reach(@Nullable Object value) {
    if (value == null || (Leaves.isCached(value) && !(exactly && IdentityShapes.isNewBox(value)))) {
      steps.cached(value);
      return;
    }
    Integer constant = constants.numberOf(value);
    Integer number = numbers.get(value);
    if (constant != null) {
      steps.constant(constant);
    } else if (number != null) {
      steps.again(number);
    } else if (Leaves.isLeaf(value)
        && !(exactly && (constants.isInner(value) || IdentityShapes.ofScalar(value) != null))) {
      numbers.put(value, numbers.size());
      steps.leaf(value);
    } else if (path.size() == MAX_DEPTH) {
      throw new Shape.Unfit("It is nested too deeply: use a list instead of a chain");
    } else if (!exactly && value instanceof Live && entries().takes(value)) {
      begin(value, LiveEntries.ALONE);
    } else {
      begin(value, shapeOf.apply(value));
    }
  }

  private LiveEntries entries() {
    entries = entries == null ? new LiveEntries() : entries;
    return entries;
  }

  private void begin(Object value, Shape shape) {
    var visit = new Visit(value, shape);
    path.push(visit);
    visit.parts = shape.head().apply(value);
  }

  private void advance(Visit visit) {
    int size = visit.parts.size();
    if (visit.next < size) {
      reach(visit.parts.values()[visit.next++]);
    } else if (visit.created) {
      if (size > 0) {
        steps.fill(visit.shape, size);
      }
      path.pop();
    } else {
      create(visit);
    }
  }

  private void create(Visit visit) {
    int size = visit.parts.size();
    Integer number = numbers.putIfAbsent(visit.object, numbers.size());
    if (number != null) {
      // A cycle led back here through some part's body, and that inner visit created the object.
      steps.discard(size);
      steps.again(number);
      path.pop();
    } else {
      steps.create(visit.shape, size);
      visit.created = true;
      visit.next = 0;
      visit.parts = visit.shape.body().apply(visit.object);
    }
  }

  private UnsavableException refusal(@Nullable String advice) {
    String type = path.pop().object.getClass().getTypeName();
    String holder =
        path.stream()
            .map(visit -> visit.object.getClass())
            .takeWhile(owner -> owner != Continuation.class)
            .filter(owner -> !Shapes.isJdk(owner))
            .findFirst()
            .map(owner -> ", held by " + owner.getTypeName())
            .orElse("");
    Location location =
        path.stream()
            .filter(visit -> visit.object instanceof Continuation)
            .map(visit -> ((Continuation) visit.object).location())
            .findFirst()
            .orElseGet(Location::here);
    return new UnsavableException(
        "%s: cannot save or copy a %s%s. %s.".formatted(location, type, holder, advice));
  }
}
