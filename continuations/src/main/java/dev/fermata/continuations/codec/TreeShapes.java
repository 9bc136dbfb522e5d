package dev.fermata.continuations.codec;

import static dev.fermata.continuations.codec.Shape.Kind.MUTABLE;
import static java.util.Objects.requireNonNull;

import dev.fermata.continuations.codec.Shape.Parts;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shapes that keep a tree's {@link TreeLayout}. A search shows that layout if several keys
 * equal the one sought, or if a key has changed in place.
 */
@SuppressWarnings({"unchecked", "rawtypes", "NonApiType"}) // Keys are of any type here.
final class TreeShapes {
  private static final Shape OF_MAP =
      laidOut(TreeMap.class, map -> map, CollectionShapes::keysAndValues, TreeShapes::fillMap);
  private static final Shape OF_SET =
      laidOut(
          TreeSet.class, TreeShapes::mapOf, set -> new Parts(set.toArray()), TreeShapes::fillSet);

  static final List<Shape> ALL = List.of(OF_MAP, OF_SET);

  private TreeShapes() {}

  /** Null unless it is a tree whose layout could show. */
  static @Nullable Shape of(Object value) {
    if (value.getClass() == TreeMap.class) {
      return mayShowLayout(((TreeMap) value).navigableKeySet()) ? OF_MAP : null;
    } else if (value.getClass() == TreeSet.class && mayShowLayout((TreeSet) value)) {
      return TreeLayout.mapBehind((TreeSet) value) == null ? null : OF_SET;
    }
    return null;
  }

  private static boolean mayShowLayout(SortedSet<?> keys) {
    return !keys.isEmpty() && (keys.comparator() != null || !Leaves.isScalar(keys.first()));
  }

  /** The type's plain shape, with the layout as the last part of its body. It compares no keys. */
  private static <T> Shape laidOut(
      Class<T> type,
      Function<T, TreeMap> treeOf,
      Function<T, Parts> contentsOf,
      BiConsumer<T, Parts> fill) {
    Shape plain = requireNonNull(CollectionShapes.BY_TYPE.get(type));
    Function<T, Parts> body =
        value -> {
          Parts contents = contentsOf.apply(value);
          @Nullable Object[] parts = Arrays.copyOf(contents.values(), contents.size() + 1);
          parts[contents.size()] = TreeLayout.of(treeOf.apply(value));
          return new Parts(parts);
        };
    return Shape.filled(
            type, MUTABLE, plain.head()::apply, p -> type.cast(plain.create().apply(p)), body, fill)
        .named("LaidOut" + plain.name());
  }

  private static void fillMap(TreeMap map, Parts parts) {
    byte[] layout = parts.get(parts.size() - 1);
    var numbered = new TreeMap<Integer, Object>();
    IntStream.range(0, layout.length).forEach(i -> numbered.put(i, parts.get(2 * i + 1)));
    TreeLayout.build(map, numbered, i -> parts.get(2 * i), layout);
  }

  private static void fillSet(TreeSet set, Parts parts) {
    byte[] layout = parts.get(parts.size() - 1);
    var numbers = new TreeSet<>(IntStream.range(0, layout.length).boxed().toList());
    TreeLayout.build(mapOf(set), mapOf(numbers), parts::get, layout);
  }

  private static TreeMap<?, ?> mapOf(TreeSet<?> set) {
    return requireNonNull(TreeLayout.mapBehind(set));
  }
}
