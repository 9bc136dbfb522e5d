package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.DayOfWeek;
import java.time.Duration;
import java.util.AbstractList;
import java.util.HashSet;
import java.util.List;

/** Workflows whose comparisons do not, or once did not, come out as in plain Java. */
final class Comparisons {
  record None() {}

  /** Spells out the hash that {@code List} specifies, as Guava's lists do. */
  static class One extends AbstractList<Object> {
    private final Object item;

    One(Object item) {
      this.item = item;
    }

    @Override
    public Object get(int index) {
      return item;
    }

    @Override
    public int size() {
      return 1;
    }

    @Override
    public boolean equals(Object other) {
      return super.equals(other);
    }

    @Override
    public int hashCode() {
      return 31 + get(0).hashCode();
    }
  }

  static final class Heir extends One {
    Heir(Object item) {
      super(item);
    }

    int inheritedHash() {
      return super.hashCode();
    }
  }

  @Workflow
  static int inheritedHash(Flow flow, None none) {
    return new Heir(DayOfWeek.MONDAY).inheritedHash();
  }

  @Workflow
  @SuppressWarnings("ReferenceEquality")
  static boolean sameName(Flow flow, None none) {
    String name = DayOfWeek.MONDAY.name();
    flow.sleep(Duration.ofSeconds(1));
    flow.sleep(Duration.ofSeconds(1));
    return name == DayOfWeek.MONDAY.name();
  }

  @Workflow
  static boolean keepsQuotedName(Flow flow, None none) {
    String quoted = "Other$$Lambda/0x1f";
    return quoted.equals(new ClassCastException(quoted).getMessage());
  }

  @Workflow
  static boolean findsEqualList(Flow flow, None none) {
    var item = new Object();
    return new HashSet<>(List.of(List.of(item))).contains(new One(item));
  }
}
