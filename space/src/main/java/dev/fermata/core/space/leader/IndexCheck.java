package dev.fermata.core.space.leader;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.schema.Query;
import dev.fermata.core.space.Space;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.RowId;
import dev.fermata.core.tuple.TupleName;
import java.util.ArrayList;
import java.util.List;

/**
 * Compares what a sorted index lists with a scan that uses no index. An index has its own form of
 * each range and equality, and one that skipped a row would only make a page silently short.
 */
final class IndexCheck {
  private IndexCheck() {}

  /**
   * Checks the rows from this one on, under the keys that no split has given away. It fills caches,
   * so it must follow the page's own reads.
   */
  static void run(Space space, Query query, RowId from) {
    space.channels.audit(() -> compare(space, query, from));
  }

  private static void compare(Space space, Query query, RowId from) {
    var matches = Patterns.matcher(query.getPattern());
    var listed = new ArrayList<RowId>();
    space.channels.sorted.visit(
        query,
        from,
        1,
        (row, stored) -> {
          if (stored != null
              && space.tickets.table.owns(row.key().toStringUtf8())
              && matches.test(stored.getTuple())) {
            listed.add(row);
          }
          return true;
        });
    var scanned = scan(space, query).stream().filter(it -> !it.isBefore(from)).sorted().toList();
    invariant(
        listed.equals(scanned),
        "an index lists %s rows, and a scan %s, or other ones, for %s",
        listed.size(),
        scanned.size(),
        query);
  }

  private static List<RowId> scan(Space space, Query query) {
    var pattern = query.getPattern();
    var matches = Patterns.matcher(pattern);
    var keys =
        query.getEveryKey()
            ? space.channels.keys(pattern.getChannel().getName(), "", Integer.MAX_VALUE)
            : List.of(pattern.getChannel().getKey());
    var rows = new ArrayList<RowId>();
    for (var key : keys.stream().filter(space.tickets.table::owns).toList()) {
      var channel = pattern.getChannel().toBuilder().setKey(key).build();
      space.channels.candidatesByName(
          Patterns.any(channel),
          TupleName.FIRST,
          1,
          (_, stored) ->
              !matches.test(stored.getTuple())
                  || rows.add(Ordering.rowIn(pattern, channel.getKeyBytes(), stored.getTuple())));
    }
    return rows;
  }
}
