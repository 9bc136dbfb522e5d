package dev.fermata.core.shard;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Flows;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.schema.SplitCommand;
import dev.fermata.core.schema.Sweep;
import dev.fermata.core.space.channel.Tables;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes, a slice at a time, the channels and workflows that a split has given to the other half.
 * The leader searches for them, and each command lists what it deletes, so that all replicas delete
 * the same keys.
 */
final class SplitCleaner {
  static final ByteString FIRST_KEY = ByteString.copyFrom(Tables.CHANNELS.bytes());

  private static final Logger LOG = LoggerFactory.getLogger(SplitCleaner.class);
  private static final int SLICE_KEYS = 256;
  private static final int SLICE_BYTES = 256 << 10;

  /** This is lower than the limit on keys, since one workflow may have many. */
  private static final int SLICE_WORKFLOWS = 32;

  private final Shard shard;
  private final Term term;
  private boolean closed;

  SplitCleaner(Shard shard, Term term) {
    this.shard = shard;
    this.term = term;
  }

  static void apply(Sweep sweep, Shard shard) {
    if (sweep.getShards() != shard.owned.shards()) {
      return;
    }
    sweep.getChannelEntriesList().forEach(key -> shard.store.delete(key.toByteArray()));
    sweep.getWorkflowsList().forEach(shard.home::discard);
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
    if (Arrays.compareUnsigned(from, Tables.endOfChannels()) < 0) {
      sweep.setNext(ByteString.copyFrom(WorkflowTable.firstRecord()));
      search(from, Tables.endOfChannels(), sweep);
    } else {
      search(from, WorkflowTable.endOfRecords(), sweep);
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

  private void search(byte[] from, byte[] to, Sweep.Builder sweep) {
    boolean channels = Arrays.equals(to, Tables.endOfChannels());
    long[] seen = {0, 0};
    shard.store.scan(
        from,
        to,
        (key, value) -> {
          if (seen[0]++ == SLICE_KEYS
              || seen[1] >= SLICE_BYTES
              || sweep.getWorkflowsCount() == SLICE_WORKFLOWS) {
            sweep.setNext(ByteString.copyFrom(key));
            return false;
          }
          seen[1] += value.length;
          if (channels && !shard.owned.owns(Tables.channelKeyOf(key))) {
            sweep.addChannelEntries(ByteString.copyFrom(key));
          } else if (!channels && !shard.owned.owns(WorkflowTable.idOfRecord(key))) {
            sweep.addWorkflows(WorkflowTable.idOfRecord(key));
          }
          return true;
        });
  }
}
