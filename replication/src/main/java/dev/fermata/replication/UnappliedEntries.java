package dev.fermata.replication;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.timing.RaftTimings;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.store.Diffs;
import dev.fermata.replication.store.DurableLog;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries that a follower's state lacks. They wait for the leader's next diff, which
 * makes applying them unnecessary. They are applied anyway if the replica may soon lead, if no diff
 * arrives, or to reach the index at which a diff begins.
 *
 * <p>Invariant: a diff is written only on a state that was saved at exactly the diff's first index.
 * A later state may hold keys that the leader created and deleted between two saves, and no diff
 * would ever delete those.
 */
final class UnappliedEntries {
  /**
   * A leader saves well before it has applied this much, even if its entries are of the largest
   * size.
   */
  private static final long MAX_BYTES = 8 * Applier.SAVE_BYTES;

  /**
   * Entries wait this many save periods for a diff. The wait is long because an overloaded leader
   * saves late, and applying would then add to the load.
   */
  private static final int TIMEOUT_IN_SAVES = 12;

  private static final int MAX_DIFFS = 6;

  /**
   * A batch of entries is applied in this many slices, so that the loop can do other work between.
   */
  static final int SLICES_IN_A_BATCH = 8;

  private final Host host;
  private final Applier<?, ?> applier;
  private final DurableLog log;
  private final Runnable resume;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final NavigableMap<Long, Diffs.Unpacked> diffsByFrom;
  private int unpacking;
  private long unpackingBytes;
  private long bytes;
  private long waitingSince;
  private long overdueIndex;
  private boolean betweenSlices;
  private boolean savesEachBatch;
  private boolean ofAnotherLineage;

  /** {@code resume} must call {@link #work} again, unless the replica has stopped. */
  UnappliedEntries(Host host, Applier<?, ?> applier, DurableLog log, Runnable resume) {
    this(host, applier, log, resume, new TreeMap<>());
  }

  private UnappliedEntries(
      Host host,
      Applier<?, ?> applier,
      DurableLog log,
      Runnable resume,
      NavigableMap<Long, Diffs.Unpacked> diffsByFrom) {
    this.diffsByFrom = diffsByFrom;
    this.host = host;
    this.applier = applier;
    this.log = log;
    this.resume = resume;
  }

  /** An empty queue for a new applier of the same generation, with the diffs that have arrived. */
  UnappliedEntries reopenedFor(Applier<?, ?> next) {
    return new UnappliedEntries(host, next, log, resume, diffsByFrom);
  }

  /** The index of the last committed entry that is queued here or applied. */
  long last() {
    return applier.index() + entries.size();
  }

  long bytes() {
    return bytes;
  }

  /** The heap of its entries and its diffs. */
  long heapBytes() {
    long sum = bytes + unpackingBytes;
    if (!diffsByFrom.isEmpty()) {
      sum += diffsByFrom.values().stream().mapToLong(Diffs.Unpacked::heapBytes).sum();
    }
    return sum;
  }

  /** Whether the last diff was of no use, since an upgrade left its leader another state. */
  boolean isOfAnotherLineage() {
    return ofAnotherLineage;
  }

  /** The next diff shows it again, if it is still so. */
  void forgetLeadersLineage() {
    ofAnotherLineage = false;
  }

  /** Whether the machine can be given the next entry at once. */
  boolean isCaughtUp() {
    return entries.isEmpty() && !applier.isTaking();
  }

  void add(Entry entry) {
    if (!applier.savesAlike) {
      applier.apply(entry);
      return;
    }
    if (entries.isEmpty()) {
      waitingSince = host.now();
    }
    entries.add(entry);
    bytes += entry.getSerializedSize();
  }

  void onDiff(ByteString sealed) {
    if (applier.savesAlike && unpacking < MAX_DIFFS) {
      unpacking++;
      int size = sealed.size();
      unpackingBytes += size;
      host.loop.offload(
          () -> Diffs.unpack(sealed, applier.store::diskKeyOf), diff -> onUnpacked(diff, size));
    }
  }

  private void onUnpacked(Diffs.@Nullable Unpacked diff, int size) {
    unpacking--;
    unpackingBytes -= size;
    if (diff == null) {
      return;
    }
    ofAnotherLineage = diff.lineage() != applier.store.lineage();
    if (!ofAnotherLineage) {
      diffsByFrom.put(diff.from(), diff);
      if (diffsByFrom.size() > MAX_DIFFS) {
        diffsByFrom.pollFirstEntry();
      }
      resume.run();
    }
  }

  /** Has the entries up to this index applied, unless a diff is there that covers them. */
  void awaitNoDiffUpTo(long index) {
    overdueIndex = Math.max(overdueIndex, Math.min(index, last()));
  }

  /**
   * Takes the next step, if any is due. If {@code urgent}, applies entries without waiting for a
   * diff.
   *
   * @param mustShrink whether memory is short. It then waits for no diff that it cannot take now
   * @param lacksRoomForWrites whether it must save after each batch of writes
   */
  void work(boolean urgent, boolean mustShrink, boolean lacksRoomForWrites) {
    if (urgent || (mustShrink && nextDiff() == null)) {
      diffsByFrom.clear();
    }
    if (entries.isEmpty() || applier.isTaking()) {
      return;
    }
    savesEachBatch = lacksRoomForWrites;
    if (mustShrink || bytes > MAX_BYTES) {
      overdueIndex = last();
    }
    if (host.now() - waitingSince > TIMEOUT_IN_SAVES * host.settings.saveMillis()) {
      waitingSince = host.now();
      overdueIndex = last();
    }
    Diffs.Unpacked diff = nextDiff();
    if (diff == null) {
      applyUpTo(urgent ? last() : overdueIndex);
    } else {
      advanceBy(diff);
    }
  }

  /**
   * The first diff that the state has not passed, or null if its entries are not all committed
   * here.
   */
  private Diffs.@Nullable Unpacked nextDiff() {
    while (!diffsByFrom.isEmpty()) {
      Diffs.Unpacked diff = diffsByFrom.firstEntry().getValue();
      if (diff.from() >= applier.index()) {
        return diff.to() <= last() ? diff : null;
      }
      diffsByFrom.pollFirstEntry();
    }
    return null;
  }

  private void advanceBy(Diffs.Unpacked diff) {
    applyUpTo(diff.from());
    if (applier.index() < diff.from() || applier.store.isSaving()) {
      return;
    }
    if (applier.hasUnsaved()) {
      applier.save(log, null, resume);
      return;
    }
    diffsByFrom.remove(diff.from());
    long count = diff.to() - applier.index();
    LogPosition end = positionAfter(count);
    // The terms can differ only if an operator has trusted the wrong disk.
    if (end.term() == diff.toTerm()) {
      for (long i = 0; i < count; i++) {
        remove();
      }
      waitingSince = host.now();
      applier.take(diff, end, log, resume);
    }
  }

  private LogPosition positionAfter(long count) {
    LogPosition position = applier.position();
    var next = entries.iterator();
    for (long i = 0; i < count; i++) {
      position = position.after(next.next());
    }
    return position;
  }

  private void applyUpTo(long index) {
    if (betweenSlices) {
      return;
    }
    long enough = bytes - host.settings.batchBytes() / SLICES_IN_A_BATCH;
    long endMicros = host.loop.micros() + RaftTimings.APPLY_SLICE_MICROS;
    while (applier.index() < index && bytes > enough) {
      if (applier.mustSaveFirst(savesEachBatch)) {
        saveToGoOn();
        return;
      }
      applier.apply(remove());
      if (host.loop.micros() > endMicros) {
        break;
      }
    }
    if (applier.index() < index) {
      betweenSlices = true;
      host.loop.after(0, this::nextSlice);
    }
  }

  /** The end of this save, or of the one under way, resumes the work. */
  void saveToGoOn() {
    if (!applier.store.isSaving()) {
      applier.save(log, null, resume);
    }
  }

  private void nextSlice() {
    betweenSlices = false;
    resume.run();
  }

  private Entry remove() {
    Entry entry = entries.remove();
    bytes -= entry.getSerializedSize();
    return entry;
  }
}
