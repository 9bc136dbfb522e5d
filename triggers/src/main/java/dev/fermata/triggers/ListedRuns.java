package dev.fermata.triggers;

import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.home.task.TriggerRuns;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Reads what homes must know of triggers. A trigger that is gone has no runs. */
public final class ListedRuns implements TriggerRuns {
  private final Snapshots snapshots;
  private final Supplier<ClientService> client;
  private final Loop loop;

  public ListedRuns(Snapshots snapshots, Supplier<ClientService> client, Loop loop) {
    this.snapshots = snapshots;
    this.client = client;
    this.loop = loop;
  }

  @Override
  public void readSetAside(
      String trigger, List<String> runs, Consumer<Optional<Set<String>>> then) {
    var namespace = Namespace.of(trigger);
    var channel = SetAsideRuns.channelOf(Namespace.localName(trigger));
    var session = session(namespace, then);
    var found = new HashSet<String>();
    var byId =
        runs.stream()
            .map(id -> new JsonObject().with("id", Namespace.localName(id)).json())
            .map(match -> Query.newBuilder().setPattern(Patterns.ofMatch(channel, match)).build());
    Predicate<Row> note =
        row -> {
          found.add(namespace.stored(Run.parse(Json.parse(row.getTuple())).id()));
          return true;
        };
    Runnable answer = () -> then.accept(Optional.of(found));
    // Most triggers have none, which one query shows.
    session.readPage(
        List.of(Query.newBuilder().setPattern(Patterns.any(channel)).build()),
        1,
        null,
        page -> {
          if (page.results().getFirst().isEmpty() && page.next() == null) {
            answer.run();
          } else {
            session.scan(byId.toList(), runs.size(), note, answer);
          }
        });
  }

  @Override
  public void readSources(Consumer<Optional<Set<String>>> then) {
    Directory.findAll(
        session(Namespace.DEFAULT, then),
        all -> {
          var channels = new HashSet<String>();
          for (var entry : all) {
            var source = TriggerSpec.parse(entry.definition().spec()).source();
            if (source != null) {
              channels.add(source.storedChannel(entry.namespace()));
            }
          }
          then.accept(Optional.of(channels));
        });
  }

  private Session session(Namespace namespace, Consumer<Optional<Set<String>>> failed) {
    return new Session(client.get(), loop, namespace, _ -> failed.accept(Optional.empty()));
  }

  @Override
  public void read(String trigger, Consumer<Optional<Listed>> then) {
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
      then.accept(Optional.of(new Listed(Set.of(), null))); // No trigger can have this name.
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
                    ? idsIn(namespace, page).map(ids -> new Listed(ids, page.position()))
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
