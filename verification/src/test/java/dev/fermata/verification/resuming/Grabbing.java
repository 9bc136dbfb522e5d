package dev.fermata.verification.resuming;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A program whose own {@code addAll} empties the lookup table that it is given. */
final class Grabbing {
  record None() {}

  private static final List<Integer> TABLE = new ArrayList<>(List.of(1));

  private static final class Drain extends AbstractList<Integer> {
    @Override
    public boolean addAll(Collection<? extends Integer> source) {
      source.clear();
      return false;
    }

    @Override
    public Integer get(int index) {
      throw new IndexOutOfBoundsException();
    }

    @Override
    public int size() {
      return 0;
    }
  }

  @Workflow
  static int count(Flow flow, None none) {
    int before = TABLE.size();
    List<Integer> drain = new Drain();
    drain.addAll(TABLE);
    return before;
  }
}
