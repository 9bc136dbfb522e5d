package dev.fermata.core.shard;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Flows;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.schema.CopiedEntries;
import dev.fermata.core.schema.CopyProgress;
import dev.fermata.core.schema.CopyStep;
import dev.fermata.core.schema.Request;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Copies a shard's store to a new shard while the store goes on changing: pre-copy, as in the live
 * migration of virtual machines. It scans the store once, and resends each key that is written
 * behind the scan. It knows nothing of what the keys mean.
 *
 * <p>Invariant: each key before the scan's cursor is dirty, or in flight, or equal in both stores.
 */
final class CopySource {
  /** A step costs a round trip and a log entry, so smaller ones would not be worth it. */
  private static final int MIN_STEP_BYTES = 16 << 10;

  private static final int BYTES_OF_AN_ENTRY = 64;

  /**
   * With more dirty keys than this, the new shard is assumed to be down, and the copy is abandoned.
   */
  private static final int MAX_DIRTY_KEYS = 1 << 20;

  private final Shard shard;
  private final int child;
  private final long copy;
  private final Runnable oneStepBehind;
  private final Runnable caughtUp;
  private final int stepBytes;
  private final NavigableSet<byte[]> dirty = new TreeSet<>(Arrays::compareUnsigned);
  private byte[] cursor = CopyTarget.FIRST_KEY;
  private long steps;
  private long bytes;
  private boolean busy;
  private boolean lastStepTookAll;
  private boolean closed;
  private @Nullable PendingRequest sending;

  /**
   * Creates a copy. It calls {@code oneStepBehind} whenever the new shard lacks only what was
   * written during the last step, and also {@code caughtUp} if that is nothing. A busy shard
   * catches up only if it stops its writes.
   */
  CopySource(Shard shard, int child, long copy, Runnable oneStepBehind, Runnable caughtUp) {
    this.oneStepBehind = oneStepBehind;
    this.shard = shard;
    this.child = child;
    this.copy = copy;
    this.caughtUp = caughtUp;
    this.stepBytes = Math.max(MIN_STEP_BYTES, shard.scheduler.budgets().sliceBytes());
  }

  void start() {
    shard.store.observer = this::written;
    busy = true;
    send(CopyStep.newBuilder().setClear(true));
  }

  /**
   * Sends what has been written since the copy last caught up, and calls {@code caughtUp} again.
   */
  void resume() {
    if (!busy) {
      busy = true;
      sendEntries();
    }
  }

  /** Whether the copy was abandoned, or refused by the new shard. */
  boolean isClosed() {
    return closed;
  }

  /** What the new shard has once it has applied all that was sent. */
  CopyProgress progress() {
    return CopyProgress.newBuilder().setCopy(copy).setSteps(steps).build();
  }

  long bytes() {
    return bytes;
  }

  void close() {
    if (!closed) {
      closed = true;
      shard.store.observer = null;
      dirty.clear();
    }
    if (sending != null) {
      sending.cancel();
    }
  }

  private void written(byte[] key) {
    if (Arrays.compareUnsigned(key, CopyTarget.FIRST_KEY) >= 0
        && Arrays.compareUnsigned(key, cursor) < 0
        && dirty.add(key)
        && dirty.size() > MAX_DIRTY_KEYS) {
      close();
    }
  }

  private void send(CopyStep.Builder step) {
    var request = Request.newBuilder().setCopy(step.setCopy(copy).setSequence(steps++)).build();
    sending = shard.router.ask(Groups.ofShard(child), request, it -> onApplied(it.getCopy()));
  }

  private void onApplied(CopyProgress progress) {
    if (progress.getCopy() != copy || progress.getSteps() != steps) {
      close();
    } else if (!progress.getClearFrom().isEmpty()) {
      send(CopyStep.newBuilder().setClear(true));
    } else if (isScanned()) {
      sendEntries(); // Send at once, since the shard may be paused for these.
    } else {
      shard.scheduler.slice(Flows.NONE, this::sendEntries);
    }
  }

  private void sendEntries() {
    if (closed) {
      return;
    }
    if (lastStepTookAll) {
      oneStepBehind.run();
    }
    if (isScanned() && dirty.isEmpty()) {
      busy = false;
      caughtUp.run();
      return;
    }
    var entries = CopiedEntries.newBuilder();
    long limit = bytes + stepBytes;
    // The scan gets half of each step, so that it ends however fast the shard is written to.
    if (!isScanned()) {
      scanInto(entries, limit - stepBytes / 2);
    }
    while (!dirty.isEmpty() && add(entries, dirty.first(), shard.store.get(dirty.first()), limit)) {
      dirty.removeFirst();
    }
    lastStepTookAll = isScanned() && dirty.isEmpty();
    send(CopyStep.newBuilder().setEntries(entries));
  }

  private void scanInto(CopiedEntries.Builder entries, long limit) {
    var from = cursor;
    cursor = CopyTarget.END_OF_KEYS;
    shard.store.scan(
        from,
        CopyTarget.END_OF_KEYS,
        (key, value) -> {
          boolean added = add(entries, key, value, limit);
          if (!added) {
            cursor = key;
          }
          return added;
        });
  }

  /** Adds an entry if it is the step's first, or fits below the limit. */
  private boolean add(
      CopiedEntries.Builder entries, byte[] key, byte @Nullable [] value, long limit) {
    int size = BYTES_OF_AN_ENTRY + key.length + (value == null ? 0 : value.length);
    if (entries.getEntriesCount() > 0 && bytes + size > limit) {
      return false;
    }
    var entry = entries.addEntriesBuilder().setKey(ByteString.copyFrom(key));
    if (value != null) {
      entry.setValue(ByteString.copyFrom(value));
    }
    bytes += size;
    return true;
  }

  private boolean isScanned() {
    return Arrays.equals(cursor, CopyTarget.END_OF_KEYS);
  }
}
