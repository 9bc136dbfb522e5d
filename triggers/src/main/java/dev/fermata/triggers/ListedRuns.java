package dev.fermata.triggers;

import dev.fermata.core.home.leader.TriggerRuns;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Query;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Reads the runs in a trigger's state. A trigger that has been deleted has none. */
public final class ListedRuns implements TriggerRuns {
  private final Snapshots snapshots;

  public ListedRuns(Snapshots snapshots) {
    this.snapshots = snapshots;
  }

  @Override
  public void read(String trigger, Consumer<Optional<Set<String>>> then) {
    var namespace = Namespace.of(trigger);
    Query query;
    try {
      query =
          Query.newBuilder()
              .setPattern(
                  Patterns.any(
                      namespace.stored(TriggerState.channelOf(Namespace.localName(trigger)))))
              .build();
    } catch (IllegalArgumentException _) {
      then.accept(Optional.of(Set.of())); // No trigger can have this name.
      return;
    }
    snapshots.read(
        namespace,
        List.of(query),
        1,
        null,
        outcome ->
            then.accept(
                outcome instanceof Outcome.Done<Snapshots.Reading>(var page)
                    ? idsIn(namespace, page)
                    : Optional.empty()));
  }

  /** A slow read may end its page before it has come to the trigger's state. */
  static Optional<Set<String>> idsIn(Namespace namespace, Snapshots.Reading page) {
    var rows = page.results().getFirst();
    if (rows.isEmpty() && page.next() != null) {
      return Optional.empty();
    }
    var ids = new HashSet<String>();
    try {
      rows.forEach(
          row ->
              TriggerState.parse(row.getTuple())
                  .runs
                  .forEach(it -> ids.add(namespace.stored(it.id()))));
      return Optional.of(ids);
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
