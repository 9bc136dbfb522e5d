package dev.fermata.core.shard;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Flows;
import dev.fermata.core.home.state.Retention;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.tables.UsedIds;
import dev.fermata.core.schema.SplitCommand;
import dev.fermata.core.schema.Sweep;
import dev.fermata.core.space.channel.Tables;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes, a slice at a time, the channels, changes and workflows that a split has given to the
 * other half. The leader searches for them, and each command lists what it deletes, so that all
 * replicas delete the same keys.
 */
final class SplitCleaner {
  static final ByteString FIRST_KEY = ByteString.copyFrom(Tables.CHANNELS.bytes());

  private static final Logger LOG = LoggerFactory.getLogger(SplitCleaner.class);
  private static final int SLICE_KEYS = 256;
  private static final int SLICE_BYTES = 256 << 10;

  /** This is lower than the limit on keys, since one workflow may have many. */
  private static final int SLICE_WORKFLOWS = 32;

  /** Each has up to 64 workflows. */
  private static final int SLICE_BATCHES = 4;

  /** Each takes two reads of the store. */
  private static final int SLICE_SEGMENTS = SLICE_KEYS / 2;

  /** The parts of the store that are swept, in the order of their keys. */
  private enum Part {
    CHANNELS,
    CHANGES,
    WORKFLOWS,
    FINISHED,
    USED_IDS
  }

  private record Range(Part part, byte[] from, byte[] to) {}

  /** They end before what was written after this leader began, so that the sweep ends. */
  private final List<Range> ranges;

  private final Shard shard;
  private final Term term;
  private boolean closed;

  SplitCleaner(Shard shard, Term term) {
    this.shard = shard;
    this.term = term;
    this.ranges =
        List.of(
            new Range(Part.CHANNELS, Tables.CHANNELS.bytes(), Tables.endOfChannels()),
            new Range(Part.CHANNELS, Tables.TICKETS.bytes(), Tables.RESERVED.end()),
            new Range(Part.CHANNELS, Tables.ACROSS_KEYS.bytes(), Tables.ACROSS_KEYS.end()),
            new Range(Part.CHANGES, Tables.RECENT.bytes(), shard.space.recent.endOfSegments()),
            new Range(Part.WORKFLOWS, WorkflowTable.firstRecord(), WorkflowTable.endOfRecords()),
            new Range(Part.FINISHED, Retention.firstBatch(), shard.home.endOfBatches()),
            new Range(Part.USED_IDS, UsedIds.first(), UsedIds.end()));
  }

  static void apply(Sweep sweep, Shard shard) {
    if (sweep.getShards() != shard.owned.shards()) {
      return;
    }
    for (var entry : sweep.getChannelEntriesList()) {
      var key = entry.toByteArray();
      shard.space.tickets.table.sweeping(key);
      shard.store.delete(key);
    }
    sweep.getSegmentsList().forEach(it -> shard.space.recent.keepOnly(it, shard.owned::owns));
    sweep.getWorkflowsList().forEach(shard.home::discard);
    sweep.getBatchesList().forEach(it -> shard.home.keepOnly(it, shard.owned::isHomeOf));
    sweep.getUsedIdsList().forEach(shard.home::discardUsedId);
    sweep.getKeysOfUsedIdsList().forEach(key -> shard.store.delete(key.toByteArray()));
    shard.owned.sweptUpTo(sweep.getNext());
  }

  /** Continues the sweep from its stored cursor, if it is not finished. */
  void resume() {
    if (!shard.owned.sweepFrom().isEmpty()) {
      shard.scheduler.slice(Flows.NONE, this::proposeSlice);
    }
  }

  void close() {
    closed = true;
  }

  private void proposeSlice() {
    if (closed) {
      return;
    }
    var sweep = Sweep.newBuilder().setShards(shard.owned.shards());
    var from = shard.owned.sweepFrom().toByteArray();
    var left = ranges.stream().filter(it -> Arrays.compareUnsigned(from, it.to) < 0).toList();
    if (left.size() > 1) {
      sweep.setNext(ByteString.copyFrom(left.get(1).from));
    }
    if (!left.isEmpty()) {
      search(from, left.getFirst(), sweep);
    }
    term.propose(
        SplitCommand.newBuilder().setSweep(sweep).build(),
        () -> {
          if (sweep.getNext().isEmpty()) {
            LOG.info("shard {}: the data that its last split gave away is deleted", shard.number);
          }
          resume();
        });
  }

  private void search(byte[] from, Range range, Sweep.Builder sweep) {
    long[] seen = {0, 0};
    shard.store.scan(
        from,
        range.to,
        (key, value) -> {
          if (seen[0]++ == SLICE_KEYS
              || seen[1] >= SLICE_BYTES
              || sweep.getWorkflowsCount() == SLICE_WORKFLOWS
              || sweep.getSegmentsCount() == SLICE_SEGMENTS
              || sweep.getBatchesCount() == SLICE_BATCHES) {
            sweep.setNext(ByteString.copyFrom(key));
            return false;
          }
          seen[1] += key.length + value.length;
          list(range.part, key, sweep);
          return true;
        });
  }

  private void list(Part part, byte[] key, Sweep.Builder sweep) {
    switch (part) {
      case CHANNELS -> {
        if (!shard.owned.owns(Tables.channelKeyOf(key))) {
          sweep.addChannelEntries(ByteString.copyFrom(key));
        }
      }
      case CHANGES -> sweep.addSegments(Tables.RECENT.partsAfter(key).number());
      case WORKFLOWS -> {
        if (!shard.owned.isHomeOf(WorkflowTable.idOfRecord(key))) {
          sweep.addWorkflows(WorkflowTable.idOfRecord(key));
        }
      }
      case FINISHED -> sweep.addBatches(Retention.numberOfBatch(key));
      case USED_IDS -> {
        if (!shard.owned.ownsHash(UsedIds.placementOf(key))) {
          sweep.addKeysOfUsedIds(ByteString.copyFrom(key));
        }
      }
    }
  }
}
