package dev.fermata.core.home.watches;

import dev.fermata.core.home.tables.SuspendedIndex;
import dev.fermata.core.home.task.Slices;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ChangedChannels;
import dev.fermata.core.schema.ListChanged;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.Wait;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends one shard the watches on channels that have just changed, ahead of the scan that sends all
 * watches after a failover. It asks the shard which channels change, and finds their workflows in
 * the index by channel. So the time until a workflow wakes does not grow with the workflows that
 * wait on other channels.
 *
 * <p>Between scans it does the same for watches that the shard had no room for. The shard then
 * names their channels by itself.
 *
 * <p>This only makes wakes earlier. Whatever it misses, the scan sends.
 */
final class UrgentWatches {
  /** The stream of watches to the shard. */
  interface Sender {
    /** The scan has sent the watches of all workflows up to this id. */
    String sentUpTo();

    boolean hasRoom();

    void send(Wait wait);
  }

  /**
   * Channels take turns of this many workflows, so that a crowded one does not delay the others.
   */
  private static final int TURN = 16;

  /** A turn ends early, and its slice with it, once it has sent this much. */
  private static final int MAX_TURN_BYTES = 256 << 10;

  private static final int MAX_REMEMBERED = 1 << 14;

  private final int shard;
  private final SuspendedIndex index;
  private final Router router;
  private final Slices slices;
  private final Sender sender;

  /** The hashes of changed channels, each with the last of its workflows that was sent. */
  private final SequencedMap<Integer, String> queue = new LinkedHashMap<>();

  /**
   * Hashes that have been queued. Once a channel's watches are sent, the shard fires them itself.
   */
  private final Set<Integer> remembered = new HashSet<>();

  private ListChanged next = ListChanged.getDefaultInstance();
  private @Nullable PendingRequest asking;
  private boolean shardHasMore;
  private boolean sliceIsDue;
  private boolean closed;

  UrgentWatches(int shard, SuspendedIndex index, Router router, Slices slices, Sender sender) {
    this.shard = shard;
    this.index = index;
    this.router = router;
    this.slices = slices;
    this.sender = sender;
  }

  /** Asks for further changes unless many are queued, and goes on sending. */
  void advance() {
    if (asking == null && queue.size() < WatchStream.BATCH) {
      var request = SpaceRequest.newBuilder().setListChanged(next);
      asking = router.askSpace(shard, request, 0, it -> onListed(it.getChangedChannels()));
    }
    scheduleSlice();
  }

  /** Sends a channel's watches again. A crowd is sent only once, or it would be at every commit. */
  void sendAgain(int hash) {
    if (!remembered.contains(hash) && queue.size() < MAX_REMEMBERED) {
      queue.putIfAbsent(hash, "");
      scheduleSlice();
    }
  }

  void close() {
    closed = true;
    if (asking != null) {
      asking.cancel();
    }
  }

  private void onListed(ChangedChannels changed) {
    asking = null;
    if (changed.hasNext()) {
      next = ListChanged.newBuilder().setAfter(changed.getNext()).build();
    }
    if (remembered.size() > MAX_REMEMBERED) {
      remembered.clear();
    }
    for (int hash : changed.getHashesList()) {
      if (remembered.add(hash)) {
        queue.putIfAbsent(hash, "");
      }
    }
    shardHasMore = changed.getMore();
    goOn();
  }

  private void goOn() {
    if (shardHasMore) {
      advance();
    } else {
      scheduleSlice();
    }
  }

  void scheduleSlice() {
    if (!sliceIsDue && !queue.isEmpty() && sender.hasRoom()) {
      sliceIsDue = true;
      slices.next(this::slice);
    }
  }

  private void requeue(int hash, String lastSent) {
    remembered.add(hash);
    queue.put(hash, lastSent);
  }

  private void slice() {
    sliceIsDue = false;
    for (int work = 0; work < WatchStream.BATCH && !queue.isEmpty() && !closed; ) {
      var channel = queue.pollFirstEntry();
      var after = channel.getValue().isEmpty() ? sender.sentUpTo() : channel.getValue();
      var workflows = index.waitingOn(channel.getKey(), after, TURN);
      long bytes = 0;
      for (var id : workflows) {
        for (var wait : index.waitOf(id).stream().toList()) {
          sender.send(wait);
          work += wait.getBlocked().getUntilCount() + wait.getBlocked().getClaimsCount();
          bytes += wait.getSerializedSize();
        }
        if (bytes > MAX_TURN_BYTES) {
          requeue(channel.getKey(), id);
          goOn();
          return;
        }
      }
      if (workflows.size() == TURN) {
        requeue(channel.getKey(), workflows.getLast());
      }
      work++;
    }
    if (!closed) {
      goOn();
    }
  }
}
