package dev.fermata.continuations.codec;

import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * How the nodes of a red-black tree are linked, which follows from all its past changes. It has a
 * byte for each node, in ascending order: twice its depth, plus one if it is black.
 */
@SuppressWarnings("NonApiType") // Only these very classes have the fields.
final class TreeLayout {
  private static final Class<?> NODE =
      new TreeMap<>(Map.of(0, 0)).entrySet().iterator().next().getClass();

  private static final JdkField MAP = new JdkField(TreeSet.class, "m");
  private static final JdkField ROOT = new JdkField(TreeMap.class, "root");
  private static final JdkField SIZE = new JdkField(TreeMap.class, "size");
  private static final JdkField KEY = new JdkField(NODE, "key");
  private static final JdkField LEFT = new JdkField(NODE, "left");
  private static final JdkField RIGHT = new JdkField(NODE, "right");
  private static final JdkField PARENT = new JdkField(NODE, "parent");
  private static final JdkField IS_BLACK = new JdkField(NODE, "color");

  private final Object[] nodes;
  private final byte[] layout;
  private int next;

  private TreeLayout(Object[] nodes, byte[] layout) {
    this.nodes = nodes;
    this.layout = layout;
  }

  /** Null if the set is a view of another. */
  static @Nullable TreeMap<?, ?> mapBehind(TreeSet<?> set) {
    return MAP.get(set) instanceof TreeMap<?, ?> map ? map : null;
  }

  static byte[] of(TreeMap<?, ?> tree) {
    byte[] layout = new byte[tree.size()];
    int index = 0;
    for (Object node : tree.entrySet()) {
      int depth = 0;
      for (var above = PARENT.get(node); above != null; above = PARENT.get(above)) {
        depth++;
      }
      layout[index++] = (byte) (2 * depth + (Boolean.TRUE.equals(IS_BLACK.get(node)) ? 1 : 0));
    }
    return layout;
  }

  /**
   * Fills a tree without comparing any keys.
   *
   * @param donor gives up its nodes, with their values
   */
  static void build(
      TreeMap<?, ?> tree, TreeMap<?, ?> donor, IntFunction<Object> keys, byte[] layout) {
    Object[] nodes = donor.entrySet().toArray();
    for (int i = 0; i < nodes.length; i++) {
      KEY.set(nodes[i], keys.apply(i));
      IS_BLACK.set(nodes[i], layout[i] % 2 == 1);
      PARENT.set(nodes[i], null);
    }
    ROOT.set(tree, new TreeLayout(nodes, layout).subtree(0));
    SIZE.set(tree, nodes.length);
  }

  /** Links the next nodes for as long as they are at least so deep, and returns their root. */
  private @Nullable Object subtree(int depth) {
    if (next == nodes.length || layout[next] / 2 < depth) {
      return null;
    }
    var left = subtree(depth + 1);
    var root = nodes[next++];
    link(root, LEFT, left);
    link(root, RIGHT, subtree(depth + 1));
    return root;
  }

  private static void link(Object parent, JdkField side, @Nullable Object child) {
    side.set(parent, child);
    if (child != null) {
      PARENT.set(child, parent);
    }
  }
}
