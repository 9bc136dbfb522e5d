package dev.fermata.core.space.channel;

/**
 * A sequence of tuple names, oldest first. It is a superset of the tuples that a pattern matches.
 */
interface Listing {
  /** Receives one entry, and returns whether to continue. */
  interface Visitor {
    boolean visit(long age, byte[] name);
  }

  void visit(long fromAge, Visitor visitor);

  /** Counts the entries, and stops at {@code most}. */
  default int sizeUpTo(int most) {
    int[] size = {0};
    visit(0, (_, _) -> ++size[0] < most);
    return size[0];
  }
}
