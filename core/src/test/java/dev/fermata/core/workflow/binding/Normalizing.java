package dev.fermata.core.workflow.binding;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Records whose constructors check, copy or change their arguments. */
final class Normalizing {
  record Name(String text, int rank) {
    Name {
      text = text.strip();
    }
  }

  record Box<T>(T item) {}

  sealed interface Party {}

  record Person(Name name) implements Party {}

  record Firm(long number, List<Firm> owners) implements Party {}

  record Swapped(int low, int high) {
    Swapped(int low, int high) {
      this.low = high;
      this.high = low;
    }
  }

  record All(
      double checked,
      String required,
      Set<String> copied,
      List<String> sized,
      long clamped,
      int raised,
      List<String> defaulted,
      Map<String, String> filled,
      Set<String> pruned,
      Optional<Name> name,
      Map<String, Name> names,
      Box<Name> box,
      Party party,
      Firm firm,
      Swapped swapped) {
    All {
      if (checked < 0 || required.isBlank() || sized.size() > 9) {
        throw new IllegalArgumentException("bad: " + required);
      }
      required = Objects.requireNonNull(required, "required");
      copied = Set.copyOf(copied);
      clamped = Math.max(0, clamped);
      raised++;
      defaulted = defaulted == null ? List.of() : defaulted;
      filled.putIfAbsent("unit", "kg");
      List.of("").forEach(pruned::remove);
    }
  }

  private Normalizing() {}

  @Workflow
  static void run(Flow flow, All all) {}
}
