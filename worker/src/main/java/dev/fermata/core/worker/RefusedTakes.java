package dev.fermata.core.worker;

import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Patterns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The takes of one run that a shard has last refused as reserved, and how many of those copies the
 * run has found free since.
 */
final class RefusedTakes {
  private List<Delta> takes = List.of();
  private final Map<Pattern, Long> free = new HashMap<>(0);

  /**
   * Notes a refusal. Returns whether another try would be in vain, since the run has made the same
   * takes again without finding them free, as a {@code takeAll} does. Otherwise it has lost a race.
   */
  boolean isFinal(List<Delta> refused) {
    boolean inVain =
        refused.equals(takes)
            && refused.stream()
                .anyMatch(it -> free.getOrDefault(tupleOf(it), 0L) < -it.getChange());
    takes = refused;
    free.clear();
    refused.forEach(it -> free.put(tupleOf(it), 0L));
    return inVain;
  }

  void saw(Find find, Found page) {
    if (takes.isEmpty()) {
      return;
    }
    if (find.getCountOnly() && page.getRowsCount() == 0) {
      sawFree(find.getPattern(), page.getTotal());
    }
    for (var row : page.getRowsList()) {
      var tuple = Patterns.exactly(find.getPattern().getChannel(), row.getTuple());
      sawFree(tuple, row.getCount() - row.getReserved());
    }
  }

  private void sawFree(Pattern tuple, long copies) {
    free.computeIfPresent(tuple, (_, most) -> Math.max(most, copies));
  }

  static Pattern tupleOf(Delta take) {
    return Patterns.exactly(take.getChannel(), take.getTuple());
  }
}
