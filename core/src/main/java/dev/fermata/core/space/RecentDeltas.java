package dev.fermata.core.space;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.DeltaSegment;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.space.channel.Tables;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The deltas of the last half minute, with which a snapshot undoes what came after its position.
 *
 * <p>They go to the store in segments, one write for each save. Nearly every snapshot is only
 * milliseconds old, so just the last two segments stay in memory, and a summary of the others.
 */
final class RecentDeltas {
  /** A snapshot is promised for 30 s after its first page, which may take 10 s. */
  static final long KEEP_MILLIS = 45_000;

  private static final int MOST_SEGMENT_BYTES = 1 << 20;

  /**
   * A commit, and the highest position that had been applied with it. Commits arrive out of order,
   * and this says where a walk back through them may stop.
   */
  private record Entry(AppliedCommit commit, Position highest) {}

  /** The summary of a stored segment, with the sorted hashes of its channels and their names. */
  private record Segment(long number, long time, Position highest, int[] hashes) {}

  private final Store store;
  private final Deque<Segment> segments = new ArrayDeque<>();
  private List<Entry> lastStored = List.of();
  private List<Entry> open = new ArrayList<>();
  private int openBytes;
  private long openTime;
  private long nextNumber;
  private Position horizon;
  private Position highest;

  RecentDeltas(Store store) {
    this.store = store;
    var record = store.get(Tables.HORIZON.bytes());
    horizon =
        record == null ? Position.getDefaultInstance() : Stored.parse(Position.parser(), record);
    highest = horizon;
    store.scan(
        Tables.RECENT.bytes(),
        Tables.RECENT.end(),
        (key, bytes) -> {
          var segment = Stored.parse(DeltaSegment.parser(), bytes);
          nextNumber = Tables.RECENT.rest(key).number();
          segment.getCommitsList().forEach(this::append);
          close(segment.getTime());
          return true;
        });
  }

  void add(Position position, List<Delta> deltas, long time) {
    if (deltas.isEmpty()) {
      return;
    }
    append(AppliedCommit.newBuilder().setPosition(position).addAllDeltas(deltas).build());
    openTime = time;
    if (openBytes > MOST_SEGMENT_BYTES) {
      save();
    }
  }

  /** Whether every delta above this position is still known. */
  boolean reachBackTo(Position position) {
    return !SerialOrder.isBefore(position, horizon);
  }

  /** Visits the deltas above a position that may matter to a query, and perhaps others. */
  void above(Position position, Query query, Consumer<Delta> visitor) {
    var channel = query.getPattern().getChannel();
    int hash = query.getEveryKey() ? channel.getName().hashCode() : hash(channel);
    above(position, hashes -> Arrays.binarySearch(hashes, hash) >= 0, visitor);
  }

  /** Visits all deltas above a position. */
  void above(Position position, Consumer<Delta> visitor) {
    above(position, _ -> true, visitor);
  }

  void trim(long time) {
    while (!segments.isEmpty() && segments.getFirst().time() + KEEP_MILLIS < time) {
      var segment = segments.removeFirst();
      horizon = segment.highest();
      store.delete(Tables.RECENT.and(segment.number()).bytes());
      store.put(Tables.HORIZON.bytes(), horizon.toByteArray());
    }
  }

  void save() {
    if (open.isEmpty()) {
      return;
    }
    var segment = DeltaSegment.newBuilder().setTime(openTime);
    open.forEach(entry -> segment.addCommits(entry.commit()));
    store.put(Tables.RECENT.and(nextNumber).bytes(), segment.build().toByteArray());
    close(openTime);
  }

  private void above(Position position, Predicate<int[]> mayMatter, Consumer<Delta> visitor) {
    Consumer<AppliedCommit> ifAbove =
        commit -> {
          if (SerialOrder.isBefore(position, commit.getPosition())) {
            commit.getDeltasList().forEach(visitor);
          }
        };
    walkBack(open, position, ifAbove);
    for (var segment : segments.reversed()) {
      if (!SerialOrder.isBefore(position, segment.highest())) {
        return;
      }
      if (segment == segments.getLast()) {
        walkBack(lastStored, position, ifAbove);
      } else if (mayMatter.test(segment.hashes())) {
        var record = store.get(Tables.RECENT.and(segment.number()).bytes());
        Stored.parse(DeltaSegment.parser(), record).getCommitsList().forEach(ifAbove);
      }
    }
  }

  private static void walkBack(List<Entry> entries, Position to, Consumer<AppliedCommit> visitor) {
    for (int i = entries.size() - 1;
        i >= 0 && SerialOrder.isBefore(to, entries.get(i).highest());
        i--) {
      visitor.accept(entries.get(i).commit());
    }
  }

  private void append(AppliedCommit commit) {
    highest = SerialOrder.later(highest, commit.getPosition());
    open.add(new Entry(commit, highest));
    openBytes += commit.getSerializedSize();
  }

  private void close(long time) {
    var hashes = IntStream.builder();
    for (var entry : open) {
      for (var delta : entry.commit().getDeltasList()) {
        hashes.add(hash(delta.getChannel())).add(delta.getChannel().getName().hashCode());
      }
    }
    segments.add(
        new Segment(nextNumber++, time, highest, hashes.build().sorted().distinct().toArray()));
    lastStored = open;
    open = new ArrayList<>();
    openBytes = 0;
  }

  private static int hash(ChannelId channel) {
    return 31 * channel.getName().hashCode() + channel.getKey().hashCode();
  }
}
