package dev.fermata.continuations.codec;

import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.library.Cursor;
import dev.fermata.continuations.library.Derived;
import dev.fermata.continuations.library.Views;
import dev.fermata.continuations.runtime.Thrown;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that a program cannot notice the calls of its own code that a restore or a copy needs:
 * {@code hashCode} and {@code equals} to fill a hash table, and a comparator to make a sorted view.
 *
 * <p>Taking objects apart calls none of those. An immutable key needs no check, since it can
 * neither change nor reach anything that can. For other keys, the calls are tried on the original
 * objects. Each table must still find its keys, and the objects must be encoded as they were
 * before.
 */
final class KeyCheck {
  /** May replace the shape that a walk is about to use for an object. */
  interface Reshaper {
    Reshaper NONE = (_, shape) -> shape;

    Shape reshape(Object value, Shape shape);
  }

  /** The objects that are being saved or copied. */
  interface Graph {
    byte[] write(Reshaper reshaper);
  }

  /**
   * A table with a mutable key, or a view that calls the program when it is made, or its cursor.
   *
   * @param code says whose methods it calls, for a message
   */
  private record Suspect(Object value, Shape shape, String code) {}

  private final Immutability immutability;
  private final List<Suspect> suspects = new ArrayList<>(0);

  KeyCheck(Shapes shapes, Constants constants) {
    immutability = new Immutability(shapes, constants, HostObjects.NONE);
  }

  /** Must see every object of the first walk. Returns the same shape. */
  Shape note(Object value, Shape shape) {
    if (shape.name().equals(CollectionShapes.DERIVED.name())) {
      if (Derived.hasBounds(value)) {
        suspects.add(new Suspect(value, shape, "the comparator of a sorted view"));
      } else if (Derived.isMadeBy(value, "subList") && Views.restsOnProgram(value)) {
        suspects.add(new Suspect(value, shape, "the size of a list with a subList"));
      }
    } else if (value instanceof Cursor<?> cursor && cursor.isInShiftingRange()) {
      suspects.add(new Suspect(value, shape, "the comparator of a sorted view"));
    } else if (CollectionShapes.hashesOrCompares(shape, value)) {
      for (var key : CollectionShapes.keysOf(value)) {
        if (!immutability.isFrozen(key)) {
          var code = "the hashCode or equals of a " + key.getClass().getTypeName();
          suspects.add(new Suspect(value, shape, code));
          break;
        }
      }
    }
    return shape;
  }

  boolean isNeeded() {
    return !suspects.isEmpty();
  }

  /**
   * @param before what the graph was written as before any of the program's code ran
   * @throws UnsavableException if that code changes an object, or a key has changed
   */
  void run(Graph graph, byte[] before) {
    Object broken;
    try {
      broken = firstBroken();
    } catch (Throwable thrown) {
      Thrown.rethrowIfFatal(thrown);
      requireUnchanged(graph, before);
      throw thrown;
    }
    requireUnchanged(graph, before);
    if (broken != null) {
      refuse(graph, broken);
    }
  }

  /** Makes the calls. Returns a table that a restored one would differ from, if there is one. */
  private @Nullable Object firstBroken() {
    for (var suspect : suspects) {
      var value = suspect.value;
      if (Derived.isDerived(value.getClass())) {
        compareBounds(suspect);
      } else if (value instanceof Cursor<?> cursor) {
        if (!cursor.wouldComeBack()) {
          return value;
        }
      } else if (!CollectionShapes.findsEachKey(value) || !hasDistinctKeys(value)) {
        return value;
      }
    }
    return null;
  }

  private static void compareBounds(Suspect view) {
    try {
      var _ = view.shape.create().apply(new Parts(Derived.partsOf(view.value)));
    } catch (RuntimeException _) {
      // Only effects matter here. The restore or the copy reports bounds that it cannot compare.
    }
  }

  private static boolean hasDistinctKeys(Object table) {
    var keys = CollectionShapes.keysOf(table);
    return keys instanceof SortedSet || new HashSet<>(keys).size() == keys.size();
  }

  private void requireUnchanged(Graph graph, byte[] before) {
    try {
      if (Arrays.equals(before, graph.write(Reshaper.NONE))) {
        return;
      }
    } catch (UnsavableException _) {
      // It could be written before, so it has changed.
    }
    var code =
        suspects.stream()
            .map(Suspect::code)
            .distinct()
            .sorted()
            .collect(Collectors.joining(", or "));
    throw UnsavableException.afterChanges(
        ("An object was changed by %s. Checkpoints and forks call those methods, so they may only"
                + " read. Move the change to the code that uses the collection.")
            .formatted(code));
  }

  /** Lets a walk refuse the table, since only a walk knows which object and line hold it. */
  @SuppressWarnings("ReferenceEquality")
  private static void refuse(Graph graph, Object table) {
    var refusing =
        Shape.built(
            Object.class,
            Shape.Kind.MUTABLE,
            _ -> {
              throw CollectionShapes.changedKey();
            },
            _ -> table);
    var _ = graph.write((value, shape) -> value == table ? refusing : shape);
    throw new UnsavableException(CollectionShapes.changedKey().getMessage() + ".");
  }
}
