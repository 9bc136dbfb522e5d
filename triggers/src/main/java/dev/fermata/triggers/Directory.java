package dev.fermata.triggers;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the triggers of all namespaces. Each keeps its own in its own channels, so a trigger has no
 * more rights than a client of that namespace. The directory lists where to look.
 *
 * <p>Invariant: a namespace other than the default one is listed before it has a trigger.
 */
final class Directory {
  private static final ChannelId CHANNEL = Limits.channel(Definition.CHANNEL + ".namespaces", "");

  /** Definitions that race can pass the limit together. */
  private static final int MAX_FOUND = 2 * Triggers.MAX_TRIGGERS;

  record Entry(Namespace namespace, Definition definition) {
    /** The tuples that it takes, if any, with their owner named. */
    @Nullable TupleSource source() {
      return sourceOf(definition.spec(), namespace);
    }
  }

  private Directory() {}

  private static @Nullable TupleSource sourceOf(Json spec, Namespace user) {
    var fields = JsonObject.of(spec);
    if (!fields.has("channel")) {
      return null;
    }
    var source = TupleSource.parse(fields);
    return new TupleSource(source.ownerFor(user), source.pattern(), source.everyKey());
  }

  /** Those that may take a tuple of this spec, or may have before they were changed. */
  static Stream<Definition> sharingTuplesWith(Json spec, Namespace user, List<Entry> all) {
    var source = sourceOf(spec, user);
    return all.stream()
        .filter(
            it -> {
              var other = it.source();
              return source != null
                  && other != null
                  && (source.mayOverlap(other, user)
                      || (it.definition.hasMoved()
                          && (it.namespace.equals(user)
                              || other.storedChannel(user).equals(source.storedChannel(user)))));
            })
        .map(Entry::definition);
  }

  /** Lists the session's namespace, unless it is listed. */
  static void enter(Session session, Runnable then) {
    if (session.namespace().isDefault()) {
      then.run();
      return;
    }
    var entry = new JsonObject().with("namespace", session.namespace().name());
    var body = new TransactionBody().requireAbsent(CHANNEL, entry).put(CHANNEL, entry.json(), 1);
    session.in(Namespace.INTERNAL).transact(body, _ -> then.run());
  }

  /** Why a trigger cannot get this spec beside all others, or null if it can. */
  static @Nullable String obstacleTo(
      String name, Json spec, @Nullable Definition old, List<Entry> all) {
    if (old == null && all.size() >= Triggers.MAX_TRIGGERS) {
      // The limit is for all namespaces together, since one lane runs all triggers.
      return "A cluster may have " + Triggers.MAX_TRIGGERS + " triggers at most.";
    }
    if (old != null
        && !JsonObject.of(old.spec()).get("kind").equals(JsonObject.of(spec).get("kind"))) {
      return old.deleted()
          ? ("The deleted %s '%s' still has runs, tuples for which calls with side effects were sent, or a restore's mark. Define it again under that name,"
                  + " or let those runs end, take those tuples, and resume it with the reason 'restored'.")
              .formatted(JsonObject.of(old.spec()).text("kind"), name)
          : "'" + name + "' is another kind of trigger. Delete it first.";
    }
    return null;
  }

  /** All namespaces are read at one snapshot, which {@link Rivals} relies on. */
  static void findAll(Session session, Consumer<List<Entry>> then) {
    var namespaces = new ArrayDeque<>(List.of(Namespace.DEFAULT));
    session
        .in(Namespace.INTERNAL)
        .scanAt(
            null,
            Query.newBuilder().setPattern(Patterns.any(CHANNEL)).build(),
            row ->
                namespaces.add(
                    Namespace.named(JsonObject.of(Json.parse(row.getTuple())).text("namespace"))),
            snapshot -> findIn(namespaces, snapshot, session, new ArrayList<>(), then));
  }

  private static void findIn(
      Queue<Namespace> namespaces,
      Position snapshot,
      Session session,
      List<Entry> found,
      Consumer<List<Entry>> then) {
    var namespace = namespaces.poll();
    if (namespace == null) {
      then.accept(found);
      return;
    }
    session
        .in(namespace)
        .scanAt(
            snapshot,
            Definition.queryAll(),
            row -> {
              Definition.parse(row.getTuple())
                  .filter(it -> Triggers.isName(it.name()))
                  .ifPresent(it -> found.add(new Entry(namespace, it)));
              return found.size() < MAX_FOUND;
            },
            _ -> findIn(namespaces, snapshot, session, found, then));
  }
}
