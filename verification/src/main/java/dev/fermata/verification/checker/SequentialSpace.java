package dev.fermata.verification.checker;

import dev.fermata.verification.checker.WorkflowEffects.Delta;
import dev.fermata.verification.history.Event.Query;
import dev.fermata.verification.history.Event.Row;
import dev.fermata.verification.history.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The space as it would be on one thread. Tuples are canonical JSON. */
final class SequentialSpace {
  private final Map<String, Map<String, Map<String, Long>>> counts = new HashMap<>();

  /** Returns the count of the delta's tuple afterwards, which is negative if too few were there. */
  long apply(Delta delta) {
    var tuples =
        counts
            .computeIfAbsent(delta.channel(), _ -> new HashMap<>())
            .computeIfAbsent(delta.key(), _ -> new HashMap<>());
    long count = tuples.merge(delta.tuple(), delta.count(), Long::sum);
    if (count == 0) {
      tuples.remove(delta.tuple());
    }
    return count;
  }

  long count(Query query) {
    return rows(query).stream().mapToLong(Row::count).sum();
  }

  List<Row> rows(Query query) {
    var channel = counts.getOrDefault(query.channel(), Map.of());
    var keys = query.key() == null ? channel.keySet() : List.of(query.key());
    var wanted = Json.parse(query.match()).properties();
    var rows = new ArrayList<Row>();
    for (var key : keys) {
      channel
          .getOrDefault(key, Map.of())
          .forEach(
              (tuple, count) -> {
                if (wanted.isEmpty() || Json.parse(tuple).properties().containsAll(wanted)) {
                  rows.add(new Row(key, tuple, count));
                }
              });
    }
    return rows;
  }
}
