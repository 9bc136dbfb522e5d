package dev.fermata.triggers;

import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's view of the others, in all namespaces. Each knows only the deeds of its own runs,
 * so no copy of a tuple may have runs of two.
 *
 * <ol>
 *   <li>A tuple that several active consumers match belongs to the first that has its grant, by
 *       namespace and name.
 *   <li>A copy for which one has a run stays with that one, however the definitions change.
 *   <li>Before it first takes what another matches, a consumer <em>overtakes</em> that one: it
 *       gives it a new revision, which ends its rounds.
 * </ol>
 *
 * <p>Invariant: two revisions that are in force never both take such tuples. The {@link Directory}
 * is read at one snapshot, so the younger knows of the older, and gives way or ends it.
 */
final class Rivals {
  /** A consumer, as the latest look at the definitions has shown it. */
  record Rival(Namespace namespace, Definition definition, TupleSource source) {
    static @Nullable Rival of(Directory.Entry entry) {
      var source = entry.source();
      return source != null
              && JsonObject.of(entry.definition().spec()).textOrEmpty("kind").equals("consumer")
          ? new Rival(entry.namespace(), entry.definition(), source)
          : null;
    }

    String storedName() {
      return namespace.stored(definition.name());
    }
  }

  /** The consumer that has made deeds for a tuple, and whether it will try that again. */
  private record Holder(String description, Predicate<Row> looksAt) {}

  /** What the others have, or are to get. */
  static final class Claimed {
    private final List<TupleSource> sources = new ArrayList<>();
    private final Map<String, Long> copies = new HashMap<>();
    private final Map<String, Holder> withDeeds = new HashMap<>();

    long copiesLeft(Row row, String digest) {
      return sources.stream().anyMatch(it -> it.has(row))
          ? 0
          : TupleSource.freeCopies(row) - copies.getOrDefault(digest, 0L);
    }

    /** The consumer that has made deeds for this tuple and no longer looks at it, if any. */
    @Nullable String leftBy(Row row, String digest) {
      var holder = withDeeds.get(digest);
      return holder == null || holder.looksAt().test(row) ? null : holder.description();
    }
  }

  private final String name;
  private final Session session;
  private final Supplier<List<Rival>> all;
  private final Map<String, SetAsideRuns> setAside = new HashMap<>();

  /** By name, the revisions that have no run for this consumer's tuples, and can get none. */
  private final Map<String, String> harmless = new HashMap<>();

  /** Those whose revisions are younger than this one's. */
  private final Set<String> overtaken = new HashSet<>();

  Rivals(String name, Session session, Supplier<List<Rival>> all) {
    this.name = name;
    this.session = session;
    this.all = all;
  }

  /** The source's tuples must be read after this, so that none of a finished run is seen. */
  void read(TupleSource source, Consumer<Claimed> then) {
    var unread = new ArrayDeque<Rival>();
    var names = new HashSet<String>();
    for (var rival : all.get()) {
      var other = rival.definition();
      if (orderOf(rival) != 0
          && (other.hasMoved() || rival.source().mayOverlap(source, session.namespace()))) {
        names.add(rival.storedName());
        if (!other.revision().equals(harmless.get(rival.storedName()))) {
          unread.add(rival);
        }
      }
    }
    harmless.keySet().retainAll(names);
    setAside.keySet().retainAll(names);
    overtaken.retainAll(names);
    readEach(unread, source, new Claimed(), then);
  }

  /** It is negative for one that comes before this consumer. */
  private int orderOf(Rival rival) {
    int order = rival.namespace().name().compareTo(session.namespace().name());
    return order != 0 ? order : rival.definition().name().compareTo(name);
  }

  private void readEach(
      Queue<Rival> unread, TupleSource source, Claimed claimed, Consumer<Claimed> then) {
    var rival = unread.poll();
    if (rival == null) {
      then.accept(claimed);
      return;
    }

    Runnable next =
        () -> noteRuns(rival, source, claimed, () -> readEach(unread, source, claimed, then));
    if (rival.definition().paused() || !rival.source().mayOverlap(source, session.namespace())) {
      next.run();
    } else if (orderOf(rival) > 0) {
      overtake(rival, next);
    } else {
      Runnable giveWay =
          () -> {
            claimed.sources.add(rival.source());
            next.run();
          };
      sessionOf(rival).ifGranted(rival.source(), giveWay, _ -> overtake(rival, next));
    }
  }

  private void overtake(Rival rival, Runnable then) {
    if (overtaken.contains(rival.storedName())) {
      then.run();
      return;
    }

    var old = rival.definition();
    var body = new TransactionBody().take(Definition.ALL, old.match());
    sessionOf(rival)
        .transact(
            body.put(Definition.ALL, old.withRevision(session.randomId()).tuple(), 1),
            // If it has failed, another change has ended those rounds.
            _ -> {
              overtaken.add(rival.storedName());
              then.run();
            });
  }

  private Session sessionOf(Rival rival) {
    return session.in(rival.namespace());
  }

  private void noteRuns(Rival rival, TupleSource source, Claimed claimed, Runnable then) {
    var namespace = session.namespace();
    var description =
        rival.namespace().equals(namespace)
            ? "the consumer '" + rival.definition().name() + "'"
            : "a consumer of another namespace";
    readRuns(
        rival,
        runs -> {
          runs.removeIf(run -> !source.mayHave(run, rival.source(), namespace));
          for (var run : runs) {
            claimed.copies.merge(run.digest(), 1L, Long::sum);
            if (!run.isOpen() && run.hasDeeds()) {
              var own = rival.source();
              boolean covers = !rival.definition().deleted() && own.mayHave(run, own, namespace);
              claimed.withDeeds.put(
                  run.digest(), new Holder(description, row -> covers && own.has(row)));
            }
          }
          if (runs.isEmpty() && !rival.source().mayOverlap(source, namespace)) {
            harmless.put(rival.storedName(), rival.definition().revision());
            setAside.remove(rival.storedName());
          }
          then.run();
        });
  }

  /** It reads until the state and the runs set aside agree, since a run may move between them. */
  private void readRuns(Rival rival, Consumer<List<Run>> then) {
    var local = rival.definition().name();
    var aside =
        setAside.computeIfAbsent(
            rival.storedName(), _ -> new SetAsideRuns(local, sessionOf(rival)));
    var query = Query.newBuilder().setPattern(Patterns.any(TriggerState.channelOf(local))).build();
    var states = new ArrayList<TriggerState>();
    sessionOf(rival)
        .scan(
            List.of(query),
            1,
            row -> !states.add(TriggerState.parse(row.getTuple())),
            () -> {
              if (states.isEmpty()) {
                then.accept(new ArrayList<>());
              } else if (aside.agreesWith(states.getFirst())) {
                var runs = states.getFirst().runs;
                runs.addAll(aside.all());
                then.accept(runs);
              } else {
                aside.catchUpWith(states.getFirst(), () -> readRuns(rival, then));
              }
            });
  }
}
