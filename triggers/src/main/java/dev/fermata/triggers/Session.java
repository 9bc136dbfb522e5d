package dev.fermata.triggers;

import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Namespace;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A series of reads and transactions, with one place to which any failure is reported. It takes
 * local names.
 *
 * @param namespace the one that it acts in
 * @param owner the one whose channels it reads
 * @param failed is told why a request was refused, or why its outcome is unknown
 */
record Session(
    ClientService client,
    Loop loop,
    Namespace namespace,
    Namespace owner,
    Consumer<String> failed) {
  private static final int MAX_PAGE_ROWS = 1_000;

  Session(ClientService client, Loop loop, Namespace namespace, Consumer<String> failed) {
    this(client, loop, namespace, namespace, failed);
  }

  Session in(Namespace other) {
    return new Session(client, loop, other, failed);
  }

  Session reading(TupleSource source) {
    return new Session(client, loop, namespace, source.ownerFor(namespace), failed);
  }

  /** A source in another namespace needs a grant to take. */
  void ifGranted(TupleSource source, Runnable allowed, Consumer<String> forbidden) {
    Consumer<Outcome<Boolean>> judged = whenDone(_ -> allowed.run());
    client
        .grants()
        .<Boolean>check(
            namespace,
            source.usesOutside(namespace),
            () -> judged.accept(new Outcome.Done<>(true)),
            outcome -> {
              if (outcome instanceof Outcome.Refused<Boolean>(_, var why)) {
                forbidden.accept(why);
              } else {
                judged.accept(outcome);
              }
            });
  }

  String randomId() {
    return HexFormat.of().toHexDigits(loop.random().nextLong());
  }

  /** Visits rows, a page at a time, for as long as the visitor returns true. */
  void scan(List<Query> queries, int pageRows, Predicate<Row> visitor, Runnable then) {
    scan(queries, pageRows, null, visitor, then);
  }

  private void scan(
      List<Query> queries,
      int pageRows,
      @Nullable String after,
      Predicate<Row> visitor,
      Runnable then) {
    readPage(
        queries,
        pageRows,
        after,
        page -> {
          boolean more = page.results().stream().flatMap(List::stream).allMatch(visitor);
          if (more && page.next() != null) {
            scan(queries, nextPageRows(pageRows), page.next(), visitor, then);
          } else {
            then.run();
          }
        });
  }

  /**
   * Visits the rows of one of its own channels at one snapshot, and calls back with that.
   *
   * @param snapshot null for a new one
   */
  void scanAt(
      @Nullable Position snapshot, Query query, Predicate<Row> visitor, Consumer<Position> then) {
    var stored = List.of(stored(query));
    scanFrom(
        snapshot == null ? null : Snapshots.firstPageAt(snapshot, stored), stored, visitor, then);
  }

  private void scanFrom(
      @Nullable String cursor,
      List<Query> stored,
      Predicate<Row> visitor,
      Consumer<Position> then) {
    Consumer<Snapshots.Reading> visit =
        page -> {
          if (page.results().getFirst().stream().allMatch(visitor) && page.next() != null) {
            scanFrom(page.next(), stored, visitor, then);
          } else {
            then.accept(page.position());
          }
        };
    client.read(namespace, stored, MAX_PAGE_ROWS, cursor, whenDone(visit));
  }

  static int nextPageRows(int pageRows) {
    return Math.min(2 * pageRows, MAX_PAGE_ROWS);
  }

  /** Each page has a snapshot of its own, since a large channel takes longer than one is kept. */
  void readPage(
      List<Query> queries, int rows, @Nullable String after, Consumer<Snapshots.Reading> then) {
    var stored = queries.stream().map(this::stored).toList();
    var cursor = after == null ? null : Snapshots.atNewSnapshot(after, stored);
    var channels = stored.stream().map(query -> query.getPattern().getChannel().getName());
    client
        .grants()
        .read(
            namespace,
            channels,
            it -> client.read(namespace, stored, rows, cursor, it),
            whenDone(then));
  }

  private Query stored(Query local) {
    var query = local.toBuilder();
    query.getPatternBuilder().setChannel(owner.stored(local.getPattern().getChannel()));
    return query.build();
  }

  /** Says whether the transaction committed. If not, what it expected was no longer so. */
  void transact(TransactionBody body, Consumer<Boolean> then) {
    transact(body, then, failed);
  }

  /**
   * The same, with its own callback for a transaction that fails for another reason than a missing
   * tuple, and so would probably fail again.
   */
  void transact(TransactionBody body, Consumer<Boolean> then, Consumer<String> rejected) {
    Consumer<Outcome<Status>> ended =
        whenDone(
            status -> {
              var ending = status.getEnding();
              if (ending.getCommitted() || ending.getCause() == Ending.Cause.NO_MATCH) {
                then.accept(ending.getCommitted());
              } else {
                rejected.accept(ending.getReason() + ". " + ending.getDetail());
              }
            });
    client.transact(
        namespace.stored(Definition.CHANNEL + "#" + randomId()),
        body.build(),
        outcome -> {
          if (outcome instanceof Outcome.Refused<Status>(var why, var detail)
              && why == Outcome.Why.INVALID) {
            rejected.accept(detail);
          } else {
            ended.accept(outcome);
          }
        });
  }

  /** Anyone may put tuples, so one that does not parse fails the session and not the node. */
  private <T> Consumer<Outcome<T>> whenDone(Consumer<T> then) {
    return outcome -> {
      switch (outcome) {
        case Outcome.Done<T>(var value) -> {
          try {
            then.accept(value);
          } catch (IllegalArgumentException e) {
            failed.accept(String.valueOf(e.getMessage()));
          }
        }
        case Outcome.Refused<T>(_, var detail) -> failed.accept(namespace.readable(detail));
        case Outcome.Unknown<T>(var detail) -> failed.accept(namespace.readable(detail));
      }
    };
  }
}
