package dev.fermata.replication;

import dev.fermata.replication.FollowerProgress.InFlightAppend;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.microraft.Engine;
import dev.fermata.replication.schema.Append;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.store.DurableLog;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import java.util.List;

/**
 * Builds a leader's AppendEntries messages. MicroRaft decides when a follower gets one. The entries
 * come from the heap or the disk, and if neither has them the follower is told to copy the state.
 */
final class AppendSender {

  /** How many entries may be in flight to a follower when the log is pipelined. */
  static final int MAX_AHEAD = 32;

  /** An append counts as large if it exceeds the batch size divided by this number. */
  private static final int LARGE_SHARE = 64;

  /** The slowest link that is allowed for before the leader asks whether a large append arrived. */
  private static final long BYTES_PER_MILLI = 4 << 10;

  /** A larger append is sent as bulk traffic, so that heartbeats do not queue behind it. */
  private static final int BULK_BYTES = 2 << 20;

  private final Guard guard;
  private final Leadership leadership;
  private final Host host;
  private final DurableLog log;

  AppendSender(Guard guard, Leadership leadership) {
    this.guard = guard;
    this.leadership = leadership;
    host = guard.host;
    log = guard.log;
  }

  void onAppend(FollowerProgress follower, AppendEntriesRequest request) {
    long flow = request.getFlowControlSequenceNumber();
    follower.flow = flow;
    if (!request.getLogEntries().isEmpty()) {
      int count = request.getLogEntries().size();
      sendAbove(follower, resumeAfter(follower, request.getPreviousLogIndex()), count, flow);
    } else if (flow != 0
        || host.now() - follower.appendSentAt >= host.timings.raft().emptyAppendGapMillis) {
      send(follower, after(request.getPreviousLogIndex(), request.getPreviousLogTerm(), flow));
    }
  }

  /**
   * MicroRaft is not told of an unproven follower's uncommitted entries, and would send the first
   * batch of them for ever. But the follower is admitted only once it has them all. The last is
   * sent again, since each step of an admission follows an acknowledgement.
   */
  private long resumeAfter(FollowerProgress follower, long index) {
    return follower.proven ? index : Math.max(index, Math.min(follower.heldIndex, log.last() - 1));
  }

  /**
   * Sends entries in place of the snapshot that MicroRaft offers to a follower that is behind its
   * short in-memory log. Only committed entries are sent, since it sends the others itself.
   */
  void onOffer(FollowerProgress follower, InstallSnapshotRequest offer) {
    int count =
        (int) Math.min(guard.engine.commit() - follower.matchIndex, Engine.MAX_APPEND_ENTRIES);
    follower.flow = offer.getFlowControlSequenceNumber();
    sendAbove(follower, follower.matchIndex, count, follower.flow);
  }

  /**
   * Pipelines the log: sends the next entries while earlier ones are still unanswered, which
   * MicroRaft would not do. MicroRaft is not told of this append, and treats the answer as the
   * answer to its own last append.
   */
  void sendAhead(FollowerProgress follower) {
    long sent = follower.sentIndex;
    if (follower.proven
        && !follower.loading
        && follower.isUp(host)
        && sent > follower.matchIndex
        && sent < log.last()
        && sent - follower.matchIndex < MAX_AHEAD
        && log.recent().has(sent + 1)) {
      var entries = log.recent().from(sent + 1, host.settings.batchBytes(), MAX_AHEAD);
      sendEntries(follower, sent, entries, follower.flow);
      if (!isAhead(follower)) {
        restartPipelineTimeout(follower);
      }
    }
  }

  boolean isAhead(FollowerProgress follower) {
    return host.now() < follower.pipelineDeadline;
  }

  /**
   * Restarts the pipeline's timeout. If it expires without progress, the entries are sent again.
   */
  void restartPipelineTimeout(FollowerProgress follower) {
    follower.pipelineDeadline = host.now() + host.timings.raft().leaderTimeoutMillis / 2;
  }

  /**
   * Sends the entries above an index, which is 0 if the follower's match index is not known yet.
   */
  private void sendAbove(FollowerProgress follower, long index, int count, long flow) {
    if (follower.loading
        || follower.silentMillis(host.now()) >= host.timings.raft().leaderTimeoutMillis) {
      return;
    }
    InFlightAppend inFlightAppend = follower.inFlightAppend;
    if (isAhead(follower) && follower.sentIndex > index) {
      sendAhead(follower);
    } else if (inFlightAppend != null) {
      // Sends an empty append to learn whether the large one arrived. Resending the entries would
      // overload a follower that is merely slow.
      if (host.now() >= inFlightAppend.dueAt()) {
        send(follower, after(inFlightAppend.last(), inFlightAppend.lastTerm(), flow));
      }
    } else if (log.recent().has(index + 1)) {
      int maxBytes = host.settings.batchBytes();
      sendEntries(follower, index, log.recent().from(index + 1, maxBytes, count), flow);
    } else if (index >= log.floor()) {
      load(follower, index, flow);
    } else {
      Point applied = guard.owner.applied();
      var append = after(applied.getIndex(), applied.getTerm(), flow).setFloor(log.floor());
      send(follower, append.setMajorityHoldsFloor(leadership.majorityHolds(log.floor())));
    }
  }

  private void load(FollowerProgress follower, long index, long flow) {
    long last =
        Math.min(Math.min(log.commit(), log.durableIndex()), index + Engine.MAX_APPEND_ENTRIES);
    if (last <= index) {
      return;
    }
    follower.loading = true;
    host.loop.offload(
        () -> log.read(index + 1, last),
        entries -> {
          follower.loading = false;
          if (guard.owner.leadership() != leadership) {
            return;
          }
          if (entries.isEmpty()) {
            guard.owner.onUnreadable(index + 1);
          } else {
            sendEntries(follower, index, entries, flow);
          }
        });
  }

  private void sendEntries(FollowerProgress follower, long index, List<Entry> entries, long flow) {
    follower.sentIndex = index + entries.size();
    send(follower, after(index, entries.getFirst().getPriorTerm(), flow).addAllEntries(entries));
  }

  private Append.Builder after(long index, int term, long flow) {
    return Append.newBuilder()
        .setPriorIndex(index)
        .setPriorTerm(term)
        .setFlow(flow)
        .setCommit(guard.engine.commit())
        .setWantedAbove(guard.wantedAbove);
  }

  private void send(FollowerProgress follower, Append.Builder builder) {
    Append append = builder.build();
    int bytes = append.getSerializedSize();
    follower.appendSentAt = host.now();
    var envelope = leadership.envelopeFor(follower).setAppend(append);
    if (changesMembers(append) && host.enforces(Rule.CHANGES_CARRY_FENCES)) {
      envelope.setFences(log.fences());
    }
    if (append.getEntriesCount() > 0 && bytes > host.settings.batchBytes() / LARGE_SHARE) {
      follower.inFlightAppend =
          new InFlightAppend(
              envelope.getRound(),
              append.getPriorIndex() + append.getEntriesCount(),
              append.getEntriesList().getLast().getTerm(),
              host.now() + bytes / BYTES_PER_MILLI);
    }
    leadership.send(follower, envelope, bytes > BULK_BYTES);
  }

  private static boolean changesMembers(Append append) {
    for (Entry entry : append.getEntriesList()) {
      if (entry.hasMembers() || entry.hasSurvivors()) {
        return true;
      }
    }
    return false;
  }
}
