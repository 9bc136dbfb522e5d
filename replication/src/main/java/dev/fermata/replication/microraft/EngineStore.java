package dev.fermata.replication.microraft;

import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.store.DurableLog;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Passes MicroRaft's term, vote and entries to the log, and never blocks. MicroRaft's snapshots and
 * requests to trim are ignored, because the saved state is the only snapshot.
 */
final class EngineStore implements RaftStore {
  private final DurableLog log;
  private final Executor checked;

  /** {@code checked} runs each change, so that MicroRaft cannot swallow a failure. */
  EngineStore(DurableLog log, Executor checked) {
    this.log = log;
    this.checked = checked;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint vote = state.getVotedFor();
    log.setTerm(state.getTerm(), vote == null ? "" : Peer.nameOf(vote));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      checked.execute(() -> log.append(entry.getIndex(), unwrap(entry)));
    }
  }

  private Entry unwrap(LogEntry entry) {
    if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
      return Entry.newBuilder()
          .setTerm(entry.getTerm())
          .setPriorTerm(log.lastTerm())
          .setMembers(
              RaftMessages.members(
                  entry.getIndex(), change.getMembers(), change.getVotingMembers()))
          .build();
    }
    return ((RaftMessages.Payload) entry.getOperation()).take();
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    checked.execute(() -> log.truncateFrom(index));
  }

  @Override
  public void flush() {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int count) {}
}
