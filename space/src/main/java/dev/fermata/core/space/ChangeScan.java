package dev.fermata.core.space;

import static dev.fermata.core.tuple.SerialOrder.isBefore;

import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.ChangePage;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.ReadChanges;
import dev.fermata.core.space.DeltaArchive.Run;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Builds one shard's page of the change feed, a slice at a time.
 *
 * <p>Segments store commits in the order in which they were applied, and a commit whose coordinator
 * was down may be applied hours late. So the scan reads segments in the order of their lowest
 * positions. Invariant: the page is complete below the lowest position of the next unread segment.
 */
public final class ChangeScan {
  /** A search that finds little ends after this many slices, so that each request is short. */
  private static final int MAX_SLICES = 16;

  private final RecentDeltas recent;
  private final ReadChanges read;
  private final List<AppliedCommit> inMemory = new ArrayList<>();
  private final Queue<Run> unread =
      new PriorityQueue<>(
          Comparator.comparing((Run run) -> run.summary().getLowest(), SerialOrder::compare)
              .thenComparingLong(Run::first));
  private final NavigableMap<Position, List<AppliedCommit>> found =
      new TreeMap<>(SerialOrder::compare);

  /** Commits at or above this position are left for a later page. */
  private Position until;

  private long changes;
  private long bytes;
  private int slices;

  /** The caller must first wait for every hold that could commit below the read's position. */
  public ChangeScan(RecentDeltas recent, ReadChanges read) {
    this.recent = recent;
    this.read = read;
    this.until = read.getPosition();
  }

  /** Does one slice of work. Returns the page if it is finished, or else null. */
  public @Nullable ChangePage advance(Slice slice) {
    var archive = recent.archive;
    if (!archive.reachesBackTo(read.getAfter())) {
      return ChangePage.newBuilder().setHorizon(archive.horizon()).build();
    }
    if (slices++ == 0) {
      recent.search(read.getChannel(), read.getAfter(), inMemory::add, unread::add);
      unread.addAll(archive.blocksFrom(0, read.getChannel(), read.getAfter()));
    }
    while (!unread.isEmpty() && isBefore(unread.element().summary().getLowest(), until)) {
      var lowest = unread.element().summary().getLowest();
      if (slices > MAX_SLICES && hasAdvancedAt(lowest)) {
        until = lowest;
      } else if (slice.isUsedUp()) {
        return null;
      } else {
        open(unread.remove(), slice);
      }
    }
    // These come last, and in order, since a reader that is behind has room for few or none.
    inMemory.sort(Comparator.comparing(AppliedCommit::getPosition, SerialOrder::compare));
    inMemory.forEach(this::offer);
    return ChangePage.newBuilder()
        .addAllCommits(found.headMap(until).values().stream().map(ChangeScan::joined).toList())
        .setUntil(until)
        .build();
  }

  /**
   * Whether the client's next read would begin later than this one, if the page ended at {@code
   * end}.
   */
  private boolean hasAdvancedAt(Position end) {
    return isBefore(read.getAfter(), end) && isBefore(read.getAfter(), SerialOrder.previous(end));
  }

  private void open(Run run, Slice slice) {
    if (run.end() - run.first() == 1) {
      recent.archive.read(run.first(), slice).getCommitsList().forEach(this::offer);
    } else {
      var listed = recent.archive.segmentsOf(run, read.getChannel(), read.getAfter(), slice);
      unread.addAll(listed.segments());
      if (listed.end() < run.end()) {
        unread.add(new Run(listed.end(), run.end(), run.summary()));
      }
    }
  }

  /**
   * Adds the commit's changes on the channel to the page. If the page is then too large, drops the
   * commits with the highest positions.
   */
  private void offer(AppliedCommit commit) {
    if (!isBefore(read.getAfter(), commit.getPosition())
        || !isBefore(commit.getPosition(), until)) {
      return;
    }
    var wanted =
        commit.getDeltasList().stream()
            .filter(delta -> delta.getChannel().getName().equals(read.getChannel()))
            .toList();
    if (wanted.isEmpty()) {
      return;
    }
    var kept = commit.toBuilder().clearDeltas().addAllDeltas(wanted).build();
    // A large commit is stored as several slices with one position.
    found.computeIfAbsent(kept.getPosition(), _ -> new ArrayList<>(1)).add(kept);
    changes += kept.getDeltasCount();
    bytes += kept.getSerializedSize();
    while (found.size() > 1 && (changes > read.getLimit() || bytes > read.getMaxBytes())) {
      dropLast();
    }
    // Were every shard to send a large commit of its own, the reader would have to hold them all.
    if (bytes > read.getMaxBytes()
        && read.hasLargeCommit()
        && !found.containsKey(read.getLargeCommit())) {
      dropLast();
    }
  }

  private void dropLast() {
    until = found.lastKey();
    for (var dropped : found.pollLastEntry().getValue()) {
      changes -= dropped.getDeltasCount();
      bytes -= dropped.getSerializedSize();
    }
  }

  private static AppliedCommit joined(List<AppliedCommit> slices) {
    slices.sort(Comparator.comparingInt(AppliedCommit::getSlice));
    var commit = slices.getFirst().toBuilder().clearSlice();
    slices.stream().skip(1).forEach(slice -> commit.addAllDeltas(slice.getDeltasList()));
    return commit.build();
  }
}
