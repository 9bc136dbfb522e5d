package dev.fermata.verification.simulation.load;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Row;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.verification.simulation.world.Clients;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads every key of a channel in its own namespace, and starts again if its snapshot expires. */
record WholeRead(Clients clients, String storedName, List<Row> rows, Consumer<List<Row>> then) {
  static void of(Clients clients, String storedName, Consumer<List<Row>> then) {
    new WholeRead(clients, storedName, new ArrayList<>(), then).page(null);
  }

  private void page(@Nullable String after) {
    var queries = List.of(Patterns.everyKeyOf(storedName));
    clients.<Snapshots.Reading>retryUntilKnown(
        "a read of " + Namespace.DEFAULT.label(storedName),
        (lane, answered) ->
            lane.clientService().read(Namespace.of(storedName), queries, 100, after, answered),
        outcome -> {
          if (!(outcome instanceof Outcome.Done<Snapshots.Reading>(var page))) {
            of(clients, storedName, then);
            return;
          }
          rows.addAll(page.results().getFirst());
          if (page.next() == null) {
            then.accept(rows);
          } else {
            page(page.next());
          }
        });
  }
}
