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
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's view of the others in its namespace. Each knows only the deeds of its own runs, so
 * no copy of a tuple may have runs of two.
 *
 * <ol>
 *   <li>A tuple that several active consumers match belongs to the first by name.
 *   <li>A copy for which one has a run stays with that one, however the definitions change.
 *   <li>A change that puts one before others gives those new revisions, which ends their rounds.
 * </ol>
 */
final class Rivals {
  /** A consumer, as the latest look at the definitions has shown it. */
  record Rival(Definition definition, TupleSource source) {
    static @Nullable Rival of(Definition definition) {
      var spec = JsonObject.of(definition.spec());
      return spec.textOrEmpty("kind").equals("consumer")
          ? new Rival(definition, TupleSource.parse(spec))
          : null;
    }

    boolean comesBefore(String name, TupleSource other, Namespace namespace) {
      return !definition.paused()
          && definition.name().compareTo(name) < 0
          && source.mayOverlap(other, namespace);
    }
  }

  /** The consumer that has made deeds for a tuple, and whether it will try that again. */
  private record Holder(String name, Predicate<Row> looksAt) {}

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
      return holder == null || holder.looksAt().test(row) ? null : holder.name();
    }
  }

  private final String name;
  private final Session session;
  private final Supplier<List<Rival>> all;
  private final Map<String, SetAsideRuns> setAside = new HashMap<>();

  /** By name, the revisions that have no run for this consumer's tuples, and can get none. */
  private final Map<String, String> harmless = new HashMap<>();

  Rivals(String name, Session session, Supplier<List<Rival>> all) {
    this.name = name;
    this.session = session;
    this.all = all;
  }

  /** The source's tuples must be read after this, so that none of a finished run is seen. */
  void read(TupleSource source, Consumer<Claimed> then) {
    var claimed = new Claimed();
    var unread = new ArrayDeque<Rival>();
    var names = new HashSet<String>();
    for (var rival : all.get()) {
      var other = rival.definition();
      if (rival.comesBefore(name, source, session.namespace())) {
        claimed.sources.add(rival.source());
      }
      if (!other.name().equals(name)
          && (other.hasMoved() || rival.source().mayOverlap(source, session.namespace()))) {
        names.add(other.name());
        if (!other.revision().equals(harmless.get(other.name()))) {
          unread.add(rival);
        }
      }
    }
    harmless.keySet().retainAll(names);
    setAside.keySet().retainAll(names);
    readEach(unread, source, claimed, then);
  }

  private void readEach(
      Queue<Rival> unread, TupleSource source, Claimed claimed, Consumer<Claimed> then) {
    var rival = unread.poll();
    if (rival == null) {
      then.accept(claimed);
      return;
    }
    var namespace = session.namespace();
    readRuns(
        rival.definition().name(),
        runs -> {
          runs.removeIf(run -> !source.mayHave(run, rival.source(), namespace));
          for (var run : runs) {
            claimed.copies.merge(run.digest(), 1L, Long::sum);
            if (!run.isOpen() && run.hasDeeds()) {
              var own = rival.source();
              boolean covers = !rival.definition().deleted() && own.mayHave(run, own, namespace);
              claimed.withDeeds.put(
                  run.digest(),
                  new Holder(rival.definition().name(), row -> covers && own.has(row)));
            }
          }
          if (runs.isEmpty() && !rival.source().mayOverlap(source, namespace)) {
            harmless.put(rival.definition().name(), rival.definition().revision());
            setAside.remove(rival.definition().name());
          }
          readEach(unread, source, claimed, then);
        });
  }

  /** It reads until the state and the runs set aside agree, since a run may move between them. */
  private void readRuns(String rival, Consumer<List<Run>> then) {
    var aside = setAside.computeIfAbsent(rival, _ -> new SetAsideRuns(rival, session));
    var query = Query.newBuilder().setPattern(Patterns.any(TriggerState.channelOf(rival))).build();
    var states = new ArrayList<TriggerState>();
    session.scan(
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
