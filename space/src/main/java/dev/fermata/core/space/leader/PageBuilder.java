package dev.fermata.core.space.leader;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.schema.Page;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.space.RecentDeltas;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.space.leader.UndoSet.Copies;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.RowId;
import dev.fermata.core.tuple.SerialOrder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page of a snapshot: the current rows, with the deltas above the snapshot's position
 * undone. It gathers those deltas a slice at a time, and then merges them with one slice of the
 * stored tuples.
 */
final class PageBuilder {
  private static final int FIRST_KEYS = 16;

  private record Changed(String key, ByteString tuple) {}

  private final Space space;
  private final Read read;
  private final Query query;
  private final Budgets budgets;
  private final Map<Long, Position> decisions;
  private final Predicate<ByteString> matches;
  private final @Nullable Ordering ordering;
  private final RowId from;
  private final RecentDeltas.Walk later;
  private final UndoSet undo;
  private final Page.Builder page = Page.newBuilder();
  private long laterSum;

  PageBuilder(Space space, Read read, Budgets budgets, Map<Long, Position> decisions) {
    this.decisions = decisions;
    this.space = space;
    this.read = read;
    this.query = read.getQuery();
    this.budgets = budgets;
    this.matches = Patterns.matcher(query.getPattern());
    var cursor = RowId.ofCursor(read.getAfter());
    this.ordering = Ordering.of(query.getPattern());
    this.from =
        new RowId(
            ordering == null ? ByteString.EMPTY : cursor.value(),
            query.getEveryKey() ? cursor.key() : query.getPattern().getChannel().getKeyBytes(),
            cursor.name());
    this.later = space.recent.above(read.getPosition(), query);
    this.undo = new UndoSet(from, budgets, read.getChangedOnly());
  }

  /** The first row that the page may have. */
  RowId from() {
    return from;
  }

  /**
   * Does one slice of work. Returns the page if it is finished, or else null. The caller must first
   * wait for every hold that could commit below the position.
   */
  @Nullable Page advance() {
    if (!space.recent.reachBackTo(read.getPosition())
        && !(read.getUsesArchive() && space.recent.archive.reachesBackTo(read.getPosition()))) {
      return page.setExpired(true).build();
    }
    if (read.getCountOnly()) {
      return count();
    }
    if (!gatherLaterChanges()) {
      return null;
    }
    if (usesDecisions(read)) {
      addDecidedHolds();
    }
    boolean sawAll = fill(slice());
    var end = undo.end();
    if (sawAll && emitBefore(null) && end != null) {
      page.setNext(end.cursor());
    }
    return page.build();
  }

  /**
   * Whether the page includes the holds that are known to commit, and so need not wait for them.
   */
  static boolean usesDecisions(Read read) {
    return !read.getQuery().getEveryKey() && !read.getUsesArchive() && !read.getCountOnly();
  }

  private void addDecidedHolds() {
    var channel = query.getPattern().getChannel();
    if (decisions.isEmpty() || !space.holds.isHeld(channel)) {
      return;
    }
    space
        .holds
        .on(channel)
        .channelParts()
        .forEach(
            (number, channelPart) -> {
              var position = decisions.get(number);
              if (position != null && !SerialOrder.isBefore(read.getPosition(), position)) {
                for (var change : channelPart.changes()) {
                  if (matches.test(change.tuple())) {
                    undo.add(rowOf(from.key(), change.tuple()), change.tuple(), -change.amount());
                  }
                }
              }
            });
  }

  /** The current count, less the later changes. */
  private @Nullable Page count() {
    boolean done =
        later.advance(slice(), (_, tuple, change) -> laterSum += matches.test(tuple) ? change : 0);
    return done ? page.setTotal(space.channels.count(query.getPattern()) - laterSum).build() : null;
  }

  private Slice slice() {
    return new Slice(budgets.sliceTuples(), budgets.sliceBytes());
  }

  /**
   * Adds one slice of later deltas to the undo set. It sums them by tuple first, since computing a
   * tuple's name may take a hash.
   */
  private boolean gatherLaterChanges() {
    Map<Changed, Long> sums = new LinkedHashMap<>();
    boolean done =
        later.advance(
            slice(),
            (key, tuple, change) -> sums.merge(new Changed(key, tuple), change, Long::sum));
    sums.forEach(
        (changed, sum) -> {
          if ((sum != 0 || read.getChangedOnly()) && matches.test(changed.tuple)) {
            var row = rowOf(ByteString.copyFromUtf8(changed.key), changed.tuple);
            undo.add(row, changed.tuple, sum);
          }
        });
    return done;
  }

  /** Returns whether it got past the last stored tuple. */
  private boolean fill(Slice slice) {
    if (read.getChangedOnly()) {
      return fillChanged();
    } else if (ordering != null || (query.getEveryKey() && space.channels.sorted.canList(query))) {
      space.channels.sorted.visit(
          query,
          from,
          Math.min(read.getLimit(), budgets.sliceTuples()) + 1,
          (row, stored) -> examine(row, stored, slice));
      if (budgets.checksIndexes()) {
        IndexCheck.run(space, query, from);
      }
      return page.getNext().isEmpty();
    }
    return query.getEveryKey() ? fillFromEveryKey(slice) : fillFrom(from, slice);
  }

  private RowId rowOf(ByteString key, ByteString tuple) {
    return Ordering.rowIn(query.getPattern(), key, tuple);
  }

  /** Adds the present copies of the tuples in the undo set, and of no others. */
  private boolean fillChanged() {
    var channel = query.getPattern().getChannel();
    undo.rows.replaceAll(
        (_, it) ->
            new Copies(
                it.tuple(),
                it.count() + space.channels.count(Patterns.exactly(channel, it.tuple()))));
    return true;
  }

  /** Adds rows key by key. Returns whether it got past the last stored tuple. */
  private boolean fillFromEveryKey(Slice slice) {
    // A look-up that ends early gets an index, so only a whole slice may end it.
    long wanted = Indexer.isLookUp(read) ? Long.MAX_VALUE : read.getLimit() + 2L;
    int most = Math.clamp(wanted, 1, budgets.sliceTuples());
    var name = query.getPattern().getChannel().getName();
    var next = from.key().toStringUtf8();
    // One key may use up the slice, so keys are listed in batches that double.
    for (int batch = FIRST_KEYS; ; batch *= 2) {
      var keys = space.channels.keys(name, next, batch + 1);
      for (var key : keys.subList(0, Math.min(batch, keys.size()))) {
        var first = RowId.firstOf(key);
        if (most-- == 0) {
          return stopAt(first);
        }
        if (!fillFrom(first.key().equals(from.key()) ? from : first, slice)) {
          return false;
        }
      }
      if (keys.size() <= batch) {
        return true;
      }
      next = keys.getLast();
    }
  }

  /** Adds the rows of one key. Returns whether it got past that key's last stored tuple. */
  private boolean fillFrom(RowId first, Slice slice) {
    var channel = query.getPattern().getChannel().toBuilder().setKeyBytes(first.key());
    var pattern = query.getPattern().toBuilder().setChannel(channel).build();
    space.channels.candidatesByName(
        pattern,
        first.name(),
        2 * budgets.sliceTuples(),
        (name, stored) -> examine(new RowId(first.key(), name), stored, slice));
    return page.getNext().isEmpty();
  }

  /** Adds a candidate if it matches. Returns whether the page goes on. */
  private boolean examine(RowId row, @Nullable StoredTuple stored, Slice slice) {
    if (slice.isUsedUp() || !undo.covers(row)) {
      return stopAt(row);
    }
    slice.spend(stored == null ? 0 : stored.getTuple().size());
    if (stored == null || !matches.test(stored.getTuple())) {
      return true;
    }
    undo.rows.merge(row, new Copies(stored.getTuple(), stored.getCount()), Copies::plus);
    return emitBefore(row) && emitFirst();
  }

  /** Ends the page before this row, or at the end of the undo set if that is earlier. */
  private boolean stopAt(RowId row) {
    var end = undo.covers(row) ? row : undo.end();
    if (emitBefore(end) && end != null) {
      page.setNext(end.cursor());
    }
    return false;
  }

  /**
   * Moves the rows before {@code row}, or all rows if that is null, to the page. Returns whether
   * they fitted.
   */
  private boolean emitBefore(@Nullable RowId row) {
    while (!undo.rows.isEmpty() && (row == null || undo.rows.firstKey().compareTo(row) < 0)) {
      if (!emitFirst()) {
        return false;
      }
    }
    return true;
  }

  private boolean emitFirst() {
    var first = undo.rows.pollFirstEntry();
    var copies = first.getValue();
    // Only a position that the sequencer never gave out could make a count negative.
    if (copies.count() <= 0 && !read.getChangedOnly()) {
      return true;
    }
    if (page.getRowsCount() >= Math.max(read.getLimit(), 1)) {
      page.setNext(first.getKey().cursor());
      return false;
    }
    var row = Row.newBuilder().setKeyBytes(first.getKey().key()).setTuple(copies.tuple());
    if (read.getQuery().getShowsReserved()) {
      var channel = read.getQuery().getPattern().getChannel().toBuilder().setKey(row.getKey());
      row.setReserved(space.tickets.ofOthers(channel.build(), "").applyAsLong(copies.tuple()));
    }
    if (query.getShowsDates()) {
      addDates(row);
    }
    page.addRows(row.setCount(copies.count()));
    return true;
  }

  /** The stored dates hold for the snapshot, unless the tuple has been put since or is gone. */
  private void addDates(Row.Builder row) {
    var channel = query.getPattern().getChannel().toBuilder().setKey(row.getKey()).build();
    row.setLastPut(read.getPosition());
    Predicate<StoredTuple> date =
        it -> {
          var last = SerialOrder.later(it.getFirstPut(), it.getLastPut());
          if (!SerialOrder.isBefore(read.getPosition(), last)) {
            row.setFirstPut(it.getFirstPut()).setLastPut(last);
          }
          return false;
        };
    var _ = space.channels.oldestFirst(Patterns.exactly(channel, row.getTuple()), 0, slice(), date);
  }
}
