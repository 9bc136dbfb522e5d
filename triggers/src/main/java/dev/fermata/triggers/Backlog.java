package dev.fermata.triggers;

import dev.fermata.core.schema.Row;
import dev.fermata.core.snapshot.Snapshots;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each of a consumer's tuples its turn. A look that finds more tuples than places notes those
 * that are left, and the next looks serve only those: a <em>pass</em>. A cursor alone would never
 * leave a key that keeps getting tuples ahead of it.
 *
 * <p>A failover, or a round that does not commit, begins a new pass.
 */
final class Backlog {
  /** A pass notes about this many tuples or bytes at most. The next one goes on behind them. */
  private static final int MAX_TUPLES = 100_000;

  private static final long MAX_BYTES = 64 << 20;

  /** The places of a consumer, during one round. */
  interface Places {
    boolean hasRoom();

    /** Whether a copy of this tuple waits for a run. */
    boolean wants(Row row, String digest);

    /** Starts as many runs as there are such copies, and places. */
    void serve(Row row, String digest);
  }

  /**
   * @param tuples the beginnings of their digests
   * @param cursor where those begin that have not been served
   */
  private record Pass(LongSet tuples, @Nullable String cursor) {}

  /** A set that only shrinks, in eight bytes for each member. */
  private static final class LongSet {
    private final long[] sorted;
    private final BitSet removed = new BitSet();

    LongSet(LongStream members) {
      sorted = members.sorted().distinct().toArray();
    }

    boolean remove(long member) {
      int index = Arrays.binarySearch(sorted, member);
      boolean found = index >= 0 && !removed.get(index);
      if (found) {
        removed.set(index);
      }
      return found;
    }

    boolean isEmpty() {
      return removed.cardinality() == sorted.length;
    }
  }

  private final TupleSource source;
  private @Nullable Pass pass;

  /** Where the next pass begins, or null for the channel's beginning. */
  private @Nullable String rest;

  /** When a look last ended, by the loop's clock. */
  private long lookedAtMillis = Long.MIN_VALUE;

  private boolean hasGivenWay;

  Backlog(TupleSource source) {
    this.source = source;
  }

  void giveWayToRetry() {
    hasGivenWay = true;
  }

  /** Whether a look comes before a retry that is due. They take turns, so neither starves. */
  boolean isOverdue(Round round) {
    return hasGivenWay && lookedAtMillis + round.pollMillis() <= round.beganMillis;
  }

  /**
   * Fills the places, and finishes the round.
   *
   * @param hasMoreToDo whether the next round follows at once, even if this one finds nothing
   */
  void look(Round round, Places places, int pageRows, boolean hasMoreToDo) {
    hasGivenWay = false;
    if (pass == null && rest == null && round.skipped.holdsUpNextPass()) {
      lookedAtMillis = round.beganMillis;
      round.finish(hasMoreToDo ? 0 : round.pollMillis());
      return;
    }
    var look = new Look(round, places, pass, rest, hasMoreToDo);
    var cursor = pass == null ? rest : pass.cursor();
    pass = null;
    rest = null;
    look.read(cursor, pageRows);
  }

  private final class Look {
    private final Round round;
    private final Places places;
    private final @Nullable Pass current;
    private final @Nullable String behind;
    private final boolean hasMoreToDo;

    // What it has found no place for, if there is no current pass.
    private final LongStream.Builder left = LongStream.builder();
    private int leftTuples;
    private long leftBytes;
    private @Nullable String firstLeft;

    Look(
        Round round,
        Places places,
        @Nullable Pass current,
        @Nullable String behind,
        boolean hasMoreToDo) {
      this.round = round;
      this.places = places;
      this.current = current;
      this.behind = behind;
      this.hasMoreToDo = hasMoreToDo;
    }

    void read(@Nullable String cursor, int rows) {
      round.readPage(
          source,
          List.of(source.query()),
          rows,
          cursor,
          page -> {
            if (current == null ? survey(cursor, page) : goOn(current, cursor, page)) {
              read(page.next(), Session.nextPageRows(rows));
            }
          });
    }

    /** Returns whether the next page is needed. */
    private boolean survey(@Nullable String cursor, Snapshots.Reading page) {
      for (var row : page.results().getFirst()) {
        var digest = TupleSource.digest(row);
        if (places.hasRoom()) {
          places.serve(row, digest);
        } else if (places.wants(row, digest)) {
          firstLeft = leftTuples++ == 0 ? cursor : firstLeft;
          leftBytes += row.getTuple().size();
          left.add(numberOf(digest));
        }
      }
      if (page.next() != null && leftTuples < MAX_TUPLES && leftBytes < MAX_BYTES) {
        return true;
      }
      finish(leftTuples == 0 ? null : new Pass(new LongSet(left.build()), firstLeft), page.next());
      return false;
    }

    /** Likewise. */
    private boolean goOn(Pass open, @Nullable String cursor, Snapshots.Reading page) {
      for (var row : page.results().getFirst()) {
        if (!places.hasRoom()) {
          finish(open.tuples().isEmpty() ? null : new Pass(open.tuples(), cursor), behind);
          return false;
        }
        var digest = TupleSource.digest(row);
        if (open.tuples().remove(numberOf(digest))) {
          places.serve(row, digest);
        }
      }
      if (page.next() == null || open.tuples().isEmpty()) {
        finish(null, behind);
      } else if (places.hasRoom()) {
        return true;
      } else {
        finish(new Pass(open.tuples(), page.next()), behind);
      }
      return false;
    }

    private void finish(@Nullable Pass next, @Nullable String nextRest) {
      lookedAtMillis = round.beganMillis + round.elapsedMillis();
      round.afterCommit(
          () -> {
            pass = next;
            rest = nextRest;
          });
      boolean hasSeenAll = current == null && behind == null && !hasMoreToDo;
      round.finish(hasSeenAll ? round.pauseAfter(round.elapsedMillis()) : 0);
    }
  }

  private static long numberOf(String digest) {
    return HexFormat.fromHexDigitsToLong(digest, 0, 2 * Long.BYTES);
  }
}
