package dev.fermata.core.shard;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Flows;
import dev.fermata.core.archive.ArchiveModes;
import dev.fermata.core.archive.SplitImageUpload;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.CopiedEntries;
import dev.fermata.core.schema.CopiedEntry;
import dev.fermata.core.schema.CopyProgress;
import dev.fermata.core.schema.CopyStep;
import dev.fermata.core.schema.Ownership;
import dev.fermata.core.schema.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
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

  /** Steps grow up to this size while the copy is falling behind. */
  private static final int MAX_STEP_BYTES = 8 << 20;

  /** The store is written in bursts, so the copy's pace is judged over this many steps. */
  private static final int STEPS_IN_A_ROUND = 8;

  private static final int BYTES_OF_AN_ENTRY = 64;

  private static final Comparator<CopyProgress> FURTHEST =
      Comparator.comparingLong(CopyProgress::getCopy).thenComparingLong(CopyProgress::getSteps);

  /**
   * With more dirty keys than this, the new shard is assumed to be down, and the copy is abandoned.
   */
  private static final int MAX_DIRTY_KEYS = 1 << 20;

  private final Shard shard;
  private final int child;
  private final long copy;
  private final Runnable oneStepBehind;
  private final Runnable caughtUp;
  private final int usualStepBytes;
  private final long archiveSettingsSince;
  private final CopiedEntry ownershipOfChild;
  private final @Nullable SplitImageUpload upload;
  private final NavigableSet<byte[]> dirty = new TreeSet<>(Arrays::compareUnsigned);
  private byte[] cursor = CopyTarget.FIRST_KEY;
  private int stepBytes;
  private long writtenInRound;
  private long sentInRound;
  private long filled;
  private long steps;
  private long bytes;
  private boolean busy;
  private boolean lastStepTookAll;
  private boolean ending;
  private boolean closed;
  private final List<PendingRequest> sending = new ArrayList<>();

  /**
   * Creates a copy. It calls {@code oneStepBehind} whenever the new shard lacks only what was
   * written during the last step, and also {@code caughtUp} if that is nothing. A busy shard
   * catches up only if it stops its writes.
   */
  CopySource(Shard shard, Ownership child, long copy, Runnable oneStepBehind, Runnable caughtUp) {
    this.oneStepBehind = oneStepBehind;
    this.shard = shard;
    this.child = child.getShard();
    this.copy = copy;
    this.caughtUp = caughtUp;
    this.usualStepBytes = Math.max(MIN_STEP_BYTES, shard.scheduler.budgets().sliceBytes());
    this.stepBytes = usualStepBytes;
    ownershipOfChild = OwnedKeys.entryAfterSplit(child);
    var view = shard.router.view();
    archiveSettingsSince = view.getArchive().getSince();
    // A split does not wait for a backup. The new shard writes its own image for that.
    upload =
        view.getArchive().getState() == ArchiveSettings.State.RUNNING
                && ArchiveModes.isStandby(view.getArchive())
            ? new SplitImageUpload(
                this.child,
                view,
                shard.settings.stores().apply(shard.loop),
                shard.loop,
                this::resume)
            : null;
  }

  void start() {
    shard.store.observer = this::written;
    busy = true;
    if (upload != null) {
      upload.add(List.of(ownershipOfChild)); // The image is of the shard once it is activated.
    }
    long room = ShardMap.roomToSplit(shard.log.stateBytes());
    send(CopyStep.newBuilder().setClear(true).setBytes(room));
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

  /** Like {@link #resume}, once the shard has stopped. The archive too must then catch up. */
  void sendLastWrites() {
    ending = true;
    resume();
  }

  /** The shard serves again. */
  void postponeEnd() {
    ending = false;
  }

  /** Whether the archive has been started, stopped or changed since the copy began. */
  boolean isOutdated() {
    return shard.router.view().getArchive().getSince() != archiveSettingsSince;
  }

  /** Adds to the shard's half of the split what the new shard is activated with. */
  Ownership.Builder describeIn(Ownership.Builder half) {
    half.setCopied(CopyProgress.newBuilder().setCopy(copy).setSteps(steps));
    return upload == null ? half : half.setImageOfChild(upload.image());
  }

  /** Whether the copy was abandoned, or refused by the new shard. */
  boolean isClosed() {
    return closed;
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
    sending.forEach(PendingRequest::cancel);
    if (upload != null) {
      upload.cancel();
    }
  }

  private void written(byte[] key) {
    writtenInRound++;
    if (Arrays.compareUnsigned(key, CopyTarget.FIRST_KEY) >= 0
        && Arrays.compareUnsigned(key, cursor) < 0
        && dirty.add(key)
        && dirty.size() > MAX_DIRTY_KEYS) {
      close();
    }
  }

  private void send(CopyStep.Builder step) {
    send(List.of(numbered(step)));
  }

  /** Sends a step that has grown as several of the usual size, side by side. */
  private void sendInPieces(List<CopiedEntry> entries) {
    if (upload != null) {
      upload.add(
          entries.stream().filter(it -> !it.getKey().equals(ownershipOfChild.getKey())).toList());
    }
    var pieces = new ArrayList<CopyStep>();
    var piece = CopiedEntries.newBuilder();
    long pieceBytes = 0;
    for (var entry : entries) {
      int size = BYTES_OF_AN_ENTRY + entry.getKey().size() + entry.getValue().size();
      if (pieceBytes > 0 && pieceBytes + size > usualStepBytes) {
        pieces.add(numbered(CopyStep.newBuilder().setEntries(piece.build())));
        piece.clear();
        pieceBytes = 0;
      }
      piece.addEntries(entry);
      pieceBytes += size;
    }
    pieces.add(numbered(CopyStep.newBuilder().setEntries(piece)));
    send(pieces);
  }

  private CopyStep numbered(CopyStep.Builder step) {
    return step.setCopy(copy).setSequence(steps++).build();
  }

  private void send(List<CopyStep> pieces) {
    var answers = new ArrayList<CopyProgress>();
    sending.clear();
    for (var piece : pieces) {
      sending.add(
          shard.router.ask(
              Groups.ofShard(child),
              Request.newBuilder().setCopy(piece).setFormat(shard.router.format()).build(),
              response -> {
                answers.add(response.getCopy());
                if (answers.size() == pieces.size()) {
                  onApplied(pieces, Collections.max(answers, FURTHEST));
                }
              }));
    }
  }

  /** The new shard applies pieces only in order, so any that overtook another are sent again. */
  private void onApplied(List<CopyStep> pieces, CopyProgress progress) {
    long applied = progress.getSteps() - pieces.getFirst().getSequence();
    if (progress.getCopy() != copy || applied < 1 || applied > pieces.size()) {
      close();
    } else if (applied < pieces.size()) {
      send(pieces.subList((int) applied, pieces.size()));
    } else if (!progress.getClearFrom().isEmpty()) {
      send(CopyStep.newBuilder().setClear(true));
    } else {
      schedule(this::sendEntries);
    }
  }

  private void sendEntries() {
    if (closed) {
      return;
    }
    if (upload != null && !upload.hasRoom()) {
      busy = false;
      return;
    }
    if (lastStepTookAll) {
      oneStepBehind.run();
    }
    if (isScanned() && dirty.isEmpty()) {
      busy = false;
      if (upload != null && ending) {
        upload.flush();
      }
      if (upload == null || upload.isWritten()) {
        caughtUp.run();
      }
      return;
    }
    if (++filled % STEPS_IN_A_ROUND == 0) {
      adjustStepSize();
    }
    new Step().fill();
  }

  /**
   * Keeps the copy well ahead of the writes. One step is in flight at a time, so between far nodes
   * steps of the usual size may never catch up.
   */
  private void adjustStepSize() {
    if (4 * writtenInRound > sentInRound && stepBytes <= MAX_STEP_BYTES / 2 && !lastStepTookAll) {
      stepBytes *= 2;
    } else if (16 * writtenInRound < sentInRound && stepBytes > usualStepBytes) {
      stepBytes /= 2;
    }
    writtenInRound = 0;
    sentInRound = 0;
  }

  /**
   * Collects one step's entries and sends them. A step is limited by its bytes, and may have more
   * entries than one task may read, so it is filled in slices.
   */
  private final class Step {
    private final CopiedEntries.Builder entries = CopiedEntries.newBuilder();
    private final long limit = bytes + stepBytes;
    private boolean scanning = !isScanned();
    private boolean full;
    private int readsLeft;

    void fill() {
      if (closed) {
        return;
      }
      readsLeft = shard.scheduler.budgets().sliceTuples();
      if (scanning) {
        scan();
      }
      while (!full && !dirty.isEmpty() && readsLeft > 0) {
        full = !add(dirty.first(), shard.store.get(dirty.first()), limit);
        if (!full) {
          dirty.removeFirst();
        }
      }
      if (scanning || (!full && !dirty.isEmpty())) {
        schedule(this::fill);
      } else {
        lastStepTookAll = isScanned() && dirty.isEmpty();
        sendInPieces(entries.getEntriesList());
      }
    }

    /** The scan gets half of each step, so that it ends however fast the shard is written to. */
    private void scan() {
      var from = cursor;
      cursor = CopyTarget.END_OF_KEYS;
      scanning = false;
      shard.store.scan(
          from,
          CopyTarget.END_OF_KEYS,
          (key, value) -> {
            scanning = readsLeft == 0;
            boolean added = !scanning && add(key, value, limit - stepBytes / 2);
            if (!added) {
              cursor = key;
            }
            return added;
          });
    }

    /** Adds an entry if it is the step's first, or fits below the limit. */
    private boolean add(byte[] key, byte @Nullable [] value, long maxBytes) {
      readsLeft--;
      int size = BYTES_OF_AN_ENTRY + key.length + (value == null ? 0 : value.length);
      if (entries.getEntriesCount() > 0 && bytes + size > maxBytes) {
        return false;
      }
      var entry = entries.addEntriesBuilder().setKey(ByteString.copyFrom(key));
      if (value != null) {
        entry.setValue(ByteString.copyFrom(value));
      }
      bytes += size;
      sentInRound++;
      return true;
    }
  }

  /** After the scan the shard may be paused for this work, so it then waits for no other. */
  private void schedule(Runnable work) {
    if (isScanned()) {
      shard.loop.soon(work);
    } else {
      shard.scheduler.slice(Flows.NONE, work);
    }
  }

  private boolean isScanned() {
    return Arrays.equals(cursor, CopyTarget.END_OF_KEYS);
  }
}
