package dev.fermata.replication;

import dev.fermata.replication.FollowerProgress.InFlightAppend;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.schema.Append;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.store.DurableLog;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import java.util.List;

/**
 * Builds a leader's appends. MicroRaft says when a follower should get one; the entries come from
 * the heap or the disk, and if neither has them the follower is told to copy the state.
 */
final class AppendSender {
  static final int MAX_ENTRIES = 512;

  /** How many entries may be on their way to a follower, if the log is pipelined. */
  static final int MAX_AHEAD = 32;

  /** An empty append this soon after another would only spread the commit index, which can wait. */
  private static final long HEARTBEAT_GAP_MILLIS = 75;

  /** An append is large if fewer than this many of it would fill a batch. */
  private static final int LARGE_SHARE = 64;

  /** The slowest link allowed for, before a large append is asked after. */
  private static final long BYTES_PER_MILLI = 4 << 10;

  /** A larger append goes the way of copies, so that heartbeats do not queue behind it. */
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
      feed(follower, request.getPreviousLogIndex(), count, flow);
    } else if (flow != 0 || host.now() - follower.fedAt >= HEARTBEAT_GAP_MILLIS) {
      send(follower, after(request.getPreviousLogIndex(), request.getPreviousLogTerm(), flow));
    }
  }

  /**
   * MicroRaft offers a snapshot to a follower that is behind its own short memory. That gets only
   * committed entries: the library counts a leader's own sync only for those that it sends itself.
   */
  void onOffer(FollowerProgress follower, InstallSnapshotRequest offer) {
    int count = (int) Math.min(guard.engine.commit() - follower.matchIndex, MAX_ENTRIES);
    follower.flow = offer.getFlowControlSequenceNumber();
    feed(follower, follower.matchIndex, count, follower.flow);
  }

  /**
   * Sends a follower what follows the entries that are on their way. MicroRaft would wait for their
   * answer. It does not learn of this append, and takes its answer like that of its own last one.
   */
  void sendAhead(FollowerProgress follower) {
    long sent = follower.sentIndex;
    if (follower.proven
        && !follower.loading
        && follower.isUp(host.now())
        && sent > follower.matchIndex
        && sent < log.last()
        && sent - follower.matchIndex < MAX_AHEAD
        && log.recent().has(sent + 1)) {
      var entries = log.recent().from(sent + 1, host.settings.batchBytes(), MAX_AHEAD);
      sendEntries(follower, sent, entries, follower.flow);
      if (!isAhead(follower)) {
        trustAhead(follower);
      }
    }
  }

  boolean isAhead(FollowerProgress follower) {
    return host.now() < follower.aheadUntil;
  }

  /** If the follower has acknowledged nothing more by then, all is sent again. */
  void trustAhead(FollowerProgress follower) {
    follower.aheadUntil = host.now() + Host.TIMEOUT_MILLIS / 2;
  }

  /** Sends entries above an index, which is 0 if the follower's place is not known yet. */
  private void feed(FollowerProgress follower, long index, int count, long flow) {
    if (follower.loading || follower.silentMillis(host.now()) >= Host.TIMEOUT_MILLIS) {
      return;
    }
    InFlightAppend inFlightAppend = follower.inFlightAppend;
    if (isAhead(follower) && follower.sentIndex > index) {
      sendAhead(follower);
    } else if (inFlightAppend != null) {
      // Sending it all again would bury a follower that is merely slow, so ask whether it arrived.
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
      send(follower, after(applied.getIndex(), applied.getTerm(), flow).setFloor(log.floor()));
    }
  }

  private void load(FollowerProgress follower, long index, long flow) {
    long last = Math.min(Math.min(log.commit(), log.durableIndex()), index + MAX_ENTRIES);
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
    follower.fedAt = host.now();
    var envelope = leadership.envelopeFor(follower).setAppend(append);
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
}
