package dev.fermata.core.home.watches;

import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.AwaitFired;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.Subscribe;
import dev.fermata.core.schema.SubscriptionState;
import dev.fermata.core.schema.Watch;
import dev.fermata.core.tuple.Namespace;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The home's end of one subscription to one shard's {@code Subscribers}. However many workflows
 * wait, it has at most one batch of changes and one long poll in flight.
 */
final class WatchStream {
  static final int BATCH = 256;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** Receives the events of a stream. After {@code lost} or {@code idle} the stream is closed. */
  interface Listener {
    /** These watches have fired. No more are fetched until {@code next} is run. */
    void fired(int shard, List<Watch> watches, Runnable next);

    /** The namespaces whose fired watches the shard is to keep for now. */
    Set<Namespace> withoutRoom();

    /** The shard's leader no longer has the watches that were sent. */
    void lost(int shard);

    /** The shard has no watch of this home, and none is on its way. */
    void idle(int shard);

    /** Whether all watches for the shard are being sent. */
    boolean isScanningFor(int shard);
  }

  private final int shard;
  private final Subscribe identity;
  private final Router router;
  private final Listener listener;

  /** By workflow, the latest change that has not been sent. */
  private final SequencedMap<String, Watch> unsent = new LinkedHashMap<>();

  private @Nullable PendingRequest sending;
  private @Nullable PendingRequest polling;

  /** The namespaces that the open poll leaves out. */
  private List<Namespace> leftOut = List.of();

  private long unsentBytes;
  private long token;
  private long batches;
  private long received;
  private boolean closed;

  WatchStream(int shard, Subscribe identity, Router router, Listener listener) {
    this.shard = shard;
    this.identity = identity;
    this.router = router;
    this.listener = listener;
  }

  void send(Watch watch) {
    var earlier = unsent.put(watch.getWorkflow(), watch);
    unsentBytes += watch.getSerializedSize() - (earlier == null ? 0 : earlier.getSerializedSize());
    sendNextBatch();
  }

  /** How many watches are unsent. Large ones count as several, so that this bounds their bytes. */
  int backlog() {
    return Math.clamp(unsentBytes / (MAX_BATCH_BYTES / BATCH), unsent.size(), Integer.MAX_VALUE);
  }

  void pollAgainIfThereIsRoom() {
    if (polling != null && !listener.withoutRoom().containsAll(leftOut)) {
      polling.cancel();
      poll();
    }
  }

  void close() {
    closed = true;
    if (sending != null) {
      sending.cancel();
    }
    if (polling != null) {
      polling.cancel();
    }
  }

  private void sendNextBatch() {
    if (sending != null || unsent.isEmpty() || closed) {
      return;
    }
    var batch = identity.toBuilder().setToken(token).setSequence(batches++);
    batch.setScanning(listener.isScanningFor(shard));
    for (int bytes = 0;
        !unsent.isEmpty() && batch.getWatchesCount() < BATCH && bytes < MAX_BATCH_BYTES; ) {
      var watch = unsent.pollFirstEntry().getValue();
      batch.addWatches(watch);
      bytes += watch.getSerializedSize();
      unsentBytes -= watch.getSerializedSize();
    }
    var request = SpaceRequest.newBuilder().setSubscribe(batch);
    sending = router.askSpace(shard, request, 0, it -> onSent(it.getSubscription()));
  }

  private void onSent(SubscriptionState state) {
    sending = null;
    if (state.getToken() == 0) {
      lose();
      return;
    }
    if (token == 0) {
      token = state.getToken();
      poll();
    }
    sendNextBatch();
  }

  private void poll() {
    if (closed) {
      return;
    }
    var poll = AwaitFired.newBuilder().setHome(identity.getHome()).setToken(token);
    leftOut = List.copyOf(listener.withoutRoom());
    leftOut.forEach(namespace -> poll.addWithoutRoom(namespace.stored("")));
    var request = SpaceRequest.newBuilder().setAwaitFired(poll.setReceived(received));
    polling =
        router.askSpace(
            shard,
            request,
            router.timings().shard().subscriptionPollMillis,
            it -> onPolled(it.getSubscription()));
  }

  private void onPolled(SubscriptionState state) {
    polling = null;
    if (state.getToken() == 0) {
      lose();
    } else if (state.getEmptyAfter() == batches && unsent.isEmpty()) {
      close();
      listener.idle(shard);
    } else {
      received += state.getFiredCount();
      listener.fired(shard, state.getFiredList(), this::poll);
    }
  }

  private void lose() {
    close();
    listener.lost(shard);
  }
}
