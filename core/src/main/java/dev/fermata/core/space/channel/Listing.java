package dev.fermata.core.space.channel;

/** Names of tuples, oldest first. It includes all that a pattern matches, and maybe more. */
interface Listing {
  /** Looks at one entry, and says whether to go on. */
  interface Visitor {
    boolean visit(long age, byte[] name);
  }

  void visit(long fromAge, Visitor visitor);

  /** How many entries there are, as far as it is worth counting. */
  default int sizeUpTo(int most) {
    int[] size = {0};
    visit(0, (_, _) -> ++size[0] < most);
    return size[0];
  }
}
