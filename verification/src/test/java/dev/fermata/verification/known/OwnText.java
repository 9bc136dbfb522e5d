package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.AbstractList;
import java.util.Collections;
import java.util.List;

/** Prints a synchronized view of a list that has a text of its own. */
final class OwnText {
  record Nothing() {}

  static final class Basket extends AbstractList<String> {
    @Override
    public String get(int index) {
      return "cello";
    }

    @Override
    public int size() {
      return 1;
    }

    @Override
    public String toString() {
      return "a basket";
    }

    @Override
    public List<String> subList(int from, int to) {
      return new Basket();
    }
  }

  private OwnText() {}

  @Workflow
  static String view(Flow flow, Nothing nothing) {
    return Collections.synchronizedList(new Basket()).toString();
  }

  @Workflow
  static String part(Flow flow, Nothing nothing) {
    return Collections.synchronizedList(new Basket()).subList(0, 1).toString();
  }
}
