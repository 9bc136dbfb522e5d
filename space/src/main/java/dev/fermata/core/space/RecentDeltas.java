package dev.fermata.core.space;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.ChangeRetention;
import dev.fermata.core.schema.ChangedChannels;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.DeltaSegment;
import dev.fermata.core.schema.ListChanged;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.SegmentSummary;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.space.channel.Tables;
import dev.fermata.core.tuple.ChannelHashes;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the deltas of recent commits, as an undo log. A snapshot read takes the current state and
 * undoes the commits above its position.
 *
 * <p>Deltas are stored in segments, which are cut by shard time so that all replicas have the same
 * segments. Nearly every snapshot is only milliseconds old, so memory holds just the last two
 * segments and a summary of each other one. Segments that older snapshots need are cached as {@link
 * SegmentIndex indexes}. After {@link ShardTimings#KEEP_DELTAS_MILLIS}, segments pass to the {@link
 * DeltaArchive}.
 */
public final class RecentDeltas {

  private static final int MAX_SEGMENT_BYTES = 1 << 20;

  /**
   * The size of the cache of segments that were read back, which covers seconds of a busy shard.
   * Without the cache, slow readers would slow each other down further.
   */
  private static final int MAX_REREAD_BYTES = 8 << 20;

  /**
   * A commit, and the highest position applied up to and including it. Commits are applied out of
   * order, so a backward scan uses {@code highest} to know where it may stop.
   */
  private record Entry(AppliedCommit commit, Position highest) {}

  /** A stored segment. */
  private static final class Segment {
    final long number;
    SegmentSummary summary;

    /** The sorted hashes of its channels and their names, once a snapshot has had to read it. */
    int @Nullable [] hashes;

    Segment(long number, SegmentSummary summary) {
      this.number = number;
      this.summary = summary;
    }
  }

  /** A stored segment that has been read back. */
  private record Reread(SegmentIndex index, int bytes) {}

  /** Receives one change, or the sum of several, to the count of a tuple under a key. */
  public interface Visitor {
    void visit(String key, ByteString tuple, long change);
  }

  /** Iterates over the deltas above a position that are on a query's channels. */
  public final class Walk {
    private final Position position;
    private final Query query;
    private long nextSegment;

    private Walk(Position position, Query query) {
      this.position = position;
      this.query = query;
    }

    /**
     * Visits whole segments until the slice is used up. Returns whether all deltas up to now have
     * been visited. The caller must first check that the recent segments ({@link #reachBackTo}) or
     * the archive still cover the position.
     */
    public boolean advance(Slice slice, Visitor visitor) {
      Visitor charging =
          (key, tuple, change) -> {
            slice.spend(tuple.size());
            visitor.visit(key, tuple, change);
          };
      if (!reachBackTo(position) && !walkArchive(slice, charging)) {
        return false;
      }
      int hash = ChannelHashes.of(query);
      for (var segment : segmentsLeft()) {
        if (segment == segments.getLast() && !lastStored.isEmpty()) {
          walkBack(lastStored, visitor);
        } else if (slice.isUsedUp()) {
          return false;
        } else if (segment.hashes == null || Arrays.binarySearch(segment.hashes, hash) >= 0) {
          indexOf(segment, slice).visitAbove(position, query, charging);
        }
        nextSegment = segment.number + 1;
      }
      walkBack(open, visitor);
      return true;
    }

    private boolean walkArchive(Slice slice, Visitor visitor) {
      var name = query.getPattern().getChannel().getName();
      for (var block : archive.blocksFrom(nextSegment, name, position)) {
        if (slice.isUsedUp()) {
          return false;
        }
        // The summaries are charged to the slice afterwards, so that each slice reads at least one
        // segment.
        var listed = archive.segmentsOf(block, name, position, slice.copy());
        for (var segment : listed.segments()) {
          if (slice.isUsedUp()) {
            return false;
          }
          archive.read(segment.first(), slice).getCommitsList().forEach(it -> visit(it, visitor));
          nextSegment = segment.end();
        }
        for (long number = block.first(); number < listed.end(); number++) {
          slice.spend(block.summary().getSerializedSize());
        }
        nextSegment = listed.end();
        if (listed.end() < block.end()) {
          return false;
        }
      }
      return true;
    }

    private Deque<Segment> segmentsLeft() {
      var left = new ArrayDeque<Segment>(1);
      for (var segment : segments.reversed()) {
        if (segment.number < nextSegment
            || !SerialOrder.isBefore(position, segment.summary.getHighest())) {
          break;
        }
        left.addFirst(segment);
      }
      return left;
    }

    private void walkBack(List<Entry> entries, Visitor visitor) {
      visitBack(entries, position, commit -> visit(commit, visitor));
    }

    private void visit(AppliedCommit commit, Visitor visitor) {
      var wanted = query.getPattern().getChannel();
      if (SerialOrder.isBefore(position, commit.getPosition())) {
        for (var delta : commit.getDeltasList()) {
          var channel = delta.getChannel();
          if (channel.getName().equals(wanted.getName())
              && (query.getEveryKey() || channel.getKey().equals(wanted.getKey()))) {
            visitor.visit(channel.getKey(), delta.getTuple(), delta.getChange());
          }
        }
      }
    }
  }

  public final DeltaArchive archive;
  private final Store store;
  private final SequencedMap<Segment, Reread> reread = new LinkedHashMap<>();
  private int rereadBytes;
  private LongSupplier share = () -> Long.MAX_VALUE;
  private final Deque<Segment> segments = new ArrayDeque<>();

  /**
   * The entries of the newest stored segment. Empty if that was stored before this object was
   * created.
   */
  private List<Entry> lastStored = List.of();

  private List<Entry> open = new ArrayList<>();
  private int openBytes;
  private long openTime;
  private boolean openChanged;
  private Position horizon;
  private Position highest;

  RecentDeltas(Store store) {
    this.store = store;
    this.archive = new DeltaArchive(store);
    var record = store.get(Tables.HORIZON.bytes());
    horizon =
        record == null ? Position.getDefaultInstance() : Stored.parse(Position.parser(), record);
    store.scan(
        Tables.SUMMARIES.and(archive.end()).bytes(),
        Tables.SUMMARIES.end(),
        (key, bytes) -> {
          var summary = Stored.parse(SegmentSummary.parser(), bytes);
          return segments.add(new Segment(Tables.SUMMARIES.partsAfter(key).number(), summary));
        });
    highest = segments.isEmpty() ? horizon : segments.getLast().summary.getHighest();
    var growing = store.get(Tables.OPEN_SEGMENT.bytes());
    if (growing != null) {
      var segment = Stored.parse(DeltaSegment.parser(), growing);
      segment.getCommitsList().forEach(this::append);
      openTime = segment.getTime();
    }
  }

  void limitCache(LongSupplier maxBytes) {
    share = maxBytes;
  }

  /** Adds the deltas of a commit, or of one slice of a large commit. */
  void add(Position position, String workflow, int slice, List<Delta> deltas, long time) {
    if (deltas.isEmpty()) {
      return;
    }
    var commit =
        AppliedCommit.newBuilder().setPosition(position).setSlice(slice).addAllDeltas(deltas);
    if (archive.isOn()) {
      commit.setWorkflow(workflow);
    }
    append(commit.build());
    openTime = time;
    openChanged = true;
    if (openBytes > MAX_SEGMENT_BYTES) {
      close();
    }
  }

  /** Whether every delta above this position is still known. */
  public boolean reachBackTo(Position position) {
    return !SerialOrder.isBefore(position, horizon);
  }

  /** The highest position that the shard has applied. */
  public Position highest() {
    return highest;
  }

  public Walk above(Position position, Query query) {
    return new Walk(position, query);
  }

  /** Lists the channels that the next segment, or the rest of the open one, has changed. */
  public ChangedChannels changed(ListChanged asked) {
    long from = asked.hasAfter() ? asked.getAfter().getSegment() : firstOfLately();
    var page = ChangedChannels.newBuilder();
    for (var segment : segments) {
      if (segment.number >= from) {
        var hashes =
            segment.hashes != null ? segment.hashes : indexOf(segment, Slice.unlimited()).hashes();
        Arrays.stream(hashes).forEach(page::addHashes);
        page.getNextBuilder().setSegment(segment.number + 1);
        return page.setMore(true).build();
      }
    }
    int seen = from == openNumber() ? asked.getAfter().getCommits() : 0;
    open.stream()
        .skip(seen)
        .flatMap(entry -> entry.commit().getDeltasList().stream())
        .map(delta -> ChannelHashes.of(delta.getChannel()))
        .distinct()
        .forEach(page::addHashes);
    page.getNextBuilder().setSegment(openNumber()).setCommits(open.size());
    return page.build();
  }

  private long firstOfLately() {
    long first = openNumber();
    for (var segment : segments.reversed()) {
      if (segment.summary.getTime() + ShardTimings.LATELY_MILLIS
          < segments.getLast().summary.getTime()) {
        break;
      }
      first = segment.number;
    }
    return first;
  }

  private long openNumber() {
    return segments.isEmpty() ? archive.end() : segments.getLast().number + 1;
  }

  /**
   * Finds the changes above a position that may be on a channel of this name, outside the archive.
   * Commits that are in memory go to {@code inMemory}, and segments that must be read go to {@code
   * stored}.
   */
  void search(
      String name,
      Position above,
      Consumer<AppliedCommit> inMemory,
      Consumer<DeltaArchive.Run> stored) {
    visitBack(open, above, inMemory);
    for (var segment : segments) {
      if (segment == segments.getLast() && !lastStored.isEmpty()) {
        visitBack(lastStored, above, inMemory);
      } else if (Summaries.mayHave(segment.summary, name, above)) {
        stored.accept(new DeltaArchive.Run(segment.number, segment.number + 1, segment.summary));
      }
    }
  }

  /** Sets the archive's retention. The first call switches the archive on. */
  void retain(ChangeRetention retention) {
    if (!archive.isOn()) {
      if (!open.isEmpty()) {
        close();
      }
      archive.switchOn(segments.isEmpty() ? 0 : segments.getFirst().number, highest);
    }
    archive.retain(retention);
  }

  /** A key that follows those of all segments so far, the open one included. */
  public byte[] endOfSegments() {
    return Tables.RECENT.and(openNumber() + 1).bytes();
  }

  /**
   * Rewrites a stored segment without the deltas of other keys, which a split has given away. What
   * is cached of the segment may keep them, since those keys are never served.
   */
  public void keepOnly(long number, Predicate<String> keys) {
    var record = store.get(Tables.RECENT.and(number).bytes());
    if (record == null) {
      return; // Its retention has ended.
    }
    var kept = withOnly(keys, Stored.parse(DeltaSegment.parser(), record)).toByteArray();
    if (kept.length == record.length) {
      return;
    }
    store.put(Tables.RECENT.and(number).bytes(), kept);
    var key = Tables.SUMMARIES.and(number).bytes();
    var before = Stored.parse(SegmentSummary.parser(), requireNonNull(store.get(key)));
    var after = before.toBuilder().setBytes(Math.min(before.getBytes(), kept.length)).build();
    store.put(key, after.toByteArray());
    if (number < archive.end()) {
      archive.onShrunk(before.getBytes() - after.getBytes());
    } else {
      segments.stream().filter(it -> it.number == number).forEach(it -> it.summary = after);
    }
  }

  private static DeltaSegment withOnly(Predicate<String> keys, DeltaSegment segment) {
    var kept = segment.toBuilder().clearCommits();
    for (var commit : segment.getCommitsList()) {
      var deltas =
          commit.getDeltasList().stream()
              .filter(it -> keys.test(it.getChannel().getKey()))
              .toList();
      if (!deltas.isEmpty()) {
        kept.addCommits(commit.toBuilder().clearDeltas().addAllDeltas(deltas));
      }
    }
    return kept.build();
  }

  /** Whether a command at this time would retire or delete any changes. */
  public boolean isTrimDue(long time) {
    long before = time - ShardTimings.KEEP_DELTAS_MILLIS;
    return archive.isTrimDue(time)
        || (segments.isEmpty()
            ? !open.isEmpty() && openTime < before
            : segments.getFirst().summary.getTime() < before);
  }

  void trim(long time) {
    if (!open.isEmpty()
        && time / ShardTimings.SEGMENT_MILLIS != openTime / ShardTimings.SEGMENT_MILLIS) {
      close();
    }
    while (!segments.isEmpty()
        && segments.getFirst().summary.getTime() + ShardTimings.KEEP_DELTAS_MILLIS < time) {
      retireFirst();
    }
    archive.trim(time);
  }

  private void retireFirst() {
    var segment = segments.removeFirst();
    forget(segment);
    horizon = segment.summary.getHighest();
    store.put(Tables.HORIZON.bytes(), horizon.toByteArray());
    if (archive.isOn()) {
      archive.add(segment.summary);
    } else {
      store.delete(Tables.RECENT.and(segment.number).bytes());
      store.delete(Tables.SUMMARIES.and(segment.number).bytes());
    }
  }

  /**
   * Expires every snapshot that clients have taken so far. The archive keeps the changes, if it is
   * on.
   */
  void clear() {
    if (!open.isEmpty()) {
      close();
    }
    if (!archive.isOn()) {
      deleteSegments();
    }
    while (!segments.isEmpty()) {
      retireFirst();
    }
  }

  /**
   * Deletes all segments. It scans the segments themselves, since an old backup has no summaries.
   */
  private void deleteSegments() {
    var keys = new ArrayList<byte[]>();
    store.scan(
        Tables.RECENT.bytes(),
        Tables.RECENT.end(),
        (key, record) -> {
          for (var commit : Stored.parse(DeltaSegment.parser(), record).getCommitsList()) {
            highest = SerialOrder.later(highest, commit.getPosition());
          }
          return keys.add(key);
        });
    keys.forEach(store::delete);
    segments.forEach(segment -> store.delete(Tables.SUMMARIES.and(segment.number).bytes()));
    segments.forEach(this::forget);
    segments.clear();
    horizon = highest;
    store.put(Tables.HORIZON.bytes(), horizon.toByteArray());
  }

  void save() {
    if (openChanged && open.isEmpty()) {
      store.delete(Tables.OPEN_SEGMENT.bytes());
    } else if (openChanged) {
      store.put(Tables.OPEN_SEGMENT.bytes(), openSegment().toByteArray());
    }
    openChanged = false;
    archive.save();
  }

  /** Visits at least the commits above the position, from the last backwards. */
  private static void visitBack(
      List<Entry> entries, Position position, Consumer<AppliedCommit> visitor) {
    for (int i = entries.size() - 1;
        i >= 0 && SerialOrder.isBefore(position, entries.get(i).highest());
        i--) {
      visitor.accept(entries.get(i).commit());
    }
  }

  private SegmentIndex indexOf(Segment segment, Slice slice) {
    var known = reread.get(segment);
    if (known != null) {
      return known.index;
    }
    var record = requireNonNull(store.get(Tables.RECENT.and(segment.number).bytes()));
    slice.spend(record.length);
    var index = new SegmentIndex(Stored.parse(DeltaSegment.parser(), record).getCommitsList());
    reread.put(segment, new Reread(index, record.length));
    rereadBytes += record.length;
    while (reread.size() > 1 && rereadBytes > Math.min(MAX_REREAD_BYTES, share.getAsLong())) {
      forget(reread.firstEntry().getKey());
    }
    if (segment.hashes == null) {
      segment.hashes = index.hashes();
    }
    return index;
  }

  private void forget(Segment segment) {
    var known = reread.remove(segment);
    rereadBytes -= known == null ? 0 : known.bytes;
  }

  private void append(AppliedCommit commit) {
    highest = SerialOrder.later(highest, commit.getPosition());
    open.add(new Entry(commit, highest));
    openBytes += commit.getSerializedSize();
  }

  private void close() {
    long number = openNumber();
    var segment = openSegment();
    var described = SegmentSummary.newBuilder().setTime(openTime).setHighest(highest);
    if (archive.isOn()) {
      Summaries.describe(segment.getCommitsList(), described.setBytes(segment.getSerializedSize()));
    }
    var summary = described.build();
    store.put(Tables.RECENT.and(number).bytes(), segment.toByteArray());
    store.put(Tables.SUMMARIES.and(number).bytes(), summary.toByteArray());
    segments.add(new Segment(number, summary));
    lastStored = open;
    open = new ArrayList<>();
    openBytes = 0;
    openChanged = true;
  }

  private DeltaSegment openSegment() {
    var segment = DeltaSegment.newBuilder().setTime(openTime);
    open.forEach(entry -> segment.addCommits(entry.commit()));
    return segment.build();
  }
}
