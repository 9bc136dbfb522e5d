package dev.fermata.core.space;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ArchivedSegments;
import dev.fermata.core.schema.ChangeRetention;
import dev.fermata.core.schema.DeltaSegment;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.SegmentSummary;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.space.channel.Tables;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the segments that {@link RecentDeltas} no longer needs, for the change feed and for
 * read-only workflows. Segments stay under their original keys, so archiving one copies nothing.
 *
 * <p>Each segment has a summary, and so has each block of consecutive segments. Only the blocks'
 * summaries are kept in memory, and they are loaded by the first search. See
 * journal/change-feed.md.
 */
public final class DeltaArchive {
  /** The segments from {@code first} to below {@code end}, and a summary that covers them. */
  record Run(long first, long end, SegmentSummary summary) {}

  /** The segments that a search found in a block, below the segment {@code end}. */
  record Listed(List<Run> segments, long end) {}

  private static final int BLOCK_SEGMENTS = 256;

  /**
   * Bounds the work of one command after the retention was lowered. A command adds at most one
   * segment, so the backlog still shrinks.
   */
  private static final int MAX_DROPS_PER_COMMAND = 8;

  private final Store store;
  private final ArchivedSegments.Builder state;
  private boolean changed;

  /** The summaries of the full blocks, by number. */
  private @Nullable NavigableMap<Long, SegmentSummary> blocks;

  /** The summary of the first segment, once it has been read. */
  private @Nullable SegmentSummary oldest;

  DeltaArchive(Store store) {
    this.store = store;
    var record = store.get(Tables.ARCHIVE.bytes());
    state =
        record == null
            ? ArchivedSegments.newBuilder()
            : Stored.parse(ArchivedSegments.parser(), record).toBuilder();
  }

  /** False until the shard has logged a retention, which needs the format to be switched on. */
  public boolean isOn() {
    return state.hasRetention();
  }

  public ChangeRetention retention() {
    return state.getRetention();
  }

  public long bytes() {
    return state.getBytes();
  }

  /** Every change above this position is kept, here or in the recent segments. */
  public Position horizon() {
    return state.getHorizon();
  }

  public boolean reachesBackTo(Position position) {
    return isOn() && !SerialOrder.isBefore(position, horizon());
  }

  /** The number of the first segment that is not archived. */
  long end() {
    return state.getEnd();
  }

  /**
   * Starts an empty archive. Changes up to {@code highest} are excluded, since they were stored
   * without their workflows' ids.
   */
  void switchOn(long firstSegment, Position highest) {
    state.setFirst(firstSegment).setEnd(firstSegment).setHorizon(highest);
  }

  void retain(ChangeRetention retention) {
    state.setRetention(retention);
    changed = true;
  }

  /** Adds the segment whose number is {@link #end} to the archive. */
  void add(SegmentSummary summary) {
    long block = end() / BLOCK_SEGMENTS;
    var merged = state.hasOpenBlock() ? Summaries.merge(state.getOpenBlock(), summary) : summary;
    state.setEnd(end() + 1).setBytes(state.getBytes() + summary.getBytes()).setOpenBlock(merged);
    if (end() % BLOCK_SEGMENTS == 0) {
      state.clearOpenBlock();
      store.put(Tables.ARCHIVE_BLOCKS.and(block).bytes(), merged.toByteArray());
      if (blocks != null) {
        blocks.put(block, merged);
      }
    }
    changed = true;
  }

  /** One of its segments has been rewritten, and is smaller by this much. */
  void onShrunk(long bytes) {
    state.setBytes(state.getBytes() - bytes);
    oldest = null;
    changed = true;
  }

  /** Drops the oldest segments that are beyond the retention at this shard time. */
  void trim(long time) {
    for (int i = 0; i < MAX_DROPS_PER_COMMAND && isTrimDue(time); i++) {
      dropFirst(requireNonNull(oldest));
    }
  }

  boolean isTrimDue(long time) {
    if (state.getFirst() >= end()) {
      return false;
    }
    if (oldest == null) {
      var record = requireNonNull(store.get(Tables.SUMMARIES.and(state.getFirst()).bytes()));
      oldest = Stored.parse(SegmentSummary.parser(), record);
    }
    long maxBytes = retention().getMaxBytes();
    return time - oldest.getTime() > retention().getMillis()
        || (maxBytes != 0 && state.getBytes() > maxBytes);
  }

  void save() {
    if (changed) {
      changed = false;
      store.put(Tables.ARCHIVE.bytes(), state.build().toByteArray());
    }
  }

  /**
   * Returns the blocks, from a segment on, that may have a change to a channel of this name above
   * the position.
   */
  List<Run> blocksFrom(long segment, String name, Position above) {
    long from = Math.max(segment, state.getFirst());
    var found = new ArrayList<Run>();
    if (from >= end()) {
      return found;
    }
    var summaries = new ArrayList<>(blocks().tailMap(from / BLOCK_SEGMENTS).values());
    if (state.hasOpenBlock()) {
      summaries.add(state.getOpenBlock());
    }
    for (var summary : summaries) {
      long until = Math.min(end(), (from / BLOCK_SEGMENTS + 1) * BLOCK_SEGMENTS);
      if (Summaries.mayHave(summary, name, above)) {
        found.add(new Run(from, until, summary));
      }
      from = until;
    }
    return found;
  }

  /**
   * Returns the segments of a block that may have a change to a channel of this name above the
   * position, as far as the slice reaches.
   */
  Listed segmentsOf(Run block, String name, Position above, Slice slice) {
    var found = new ArrayList<Run>();
    long[] end = {block.end()};
    store.scan(
        Tables.SUMMARIES.and(block.first()).bytes(),
        Tables.SUMMARIES.and(block.end()).bytes(),
        (key, record) -> {
          slice.spend(record.length);
          long number = Tables.SUMMARIES.partsAfter(key).number();
          var summary = Stored.parse(SegmentSummary.parser(), record);
          if (Summaries.mayHave(summary, name, above)) {
            found.add(new Run(number, number + 1, summary));
          }
          end[0] = slice.isUsedUp() ? number + 1 : block.end();
          return !slice.isUsedUp();
        });
    return new Listed(found, end[0]);
  }

  /** Reads a segment that is still stored, whether it is archived or recent. */
  DeltaSegment read(long number, Slice slice) {
    var record = requireNonNull(store.get(Tables.RECENT.and(number).bytes()));
    slice.spend(record.length);
    return Stored.parse(DeltaSegment.parser(), record);
  }

  private void dropFirst(SegmentSummary summary) {
    long number = state.getFirst();
    store.delete(Tables.RECENT.and(number).bytes());
    store.delete(Tables.SUMMARIES.and(number).bytes());
    if ((number + 1) % BLOCK_SEGMENTS == 0) {
      store.delete(Tables.ARCHIVE_BLOCKS.and(number / BLOCK_SEGMENTS).bytes());
      if (blocks != null) {
        blocks.remove(number / BLOCK_SEGMENTS);
      }
    }
    state
        .setFirst(number + 1)
        .setBytes(state.getBytes() - summary.getBytes())
        .setHorizon(SerialOrder.later(horizon(), summary.getHighest()));
    oldest = null;
    changed = true;
  }

  private NavigableMap<Long, SegmentSummary> blocks() {
    if (blocks == null) {
      var loaded = new TreeMap<Long, SegmentSummary>();
      store.scan(
          Tables.ARCHIVE_BLOCKS.bytes(),
          Tables.ARCHIVE_BLOCKS.end(),
          (key, record) -> {
            long number = Tables.ARCHIVE_BLOCKS.partsAfter(key).number();
            return loaded.put(number, Stored.parse(SegmentSummary.parser(), record)) == null;
          });
      blocks = loaded;
    }
    return blocks;
  }
}
