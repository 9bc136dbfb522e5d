package dev.fermata.node.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.store.Keys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the index from the segments when the node starts.
 *
 * <p>A segment's last batch is dropped unless it is complete, since a crash may have torn it. Every
 * start begins a new segment, so that batch stays the last. Any other missing frame is damage, and
 * is skipped. That can leave a replica with an older head, a gap in its entries, or entries that it
 * had replaced. The replica's recovery detects all three.
 */
final class LogReplay {
  private record Found(long at, long end, LogFrame frame) {}

  private final DirectIo io;
  private final LogIndex index;
  private final DamageReports damageReports;
  private long firstBatch;
  private long lastBatch;
  private boolean foundGap;
  private long lastBatchAt;

  /** The groups whose head was read, and those of them that may have had a later one. */
  private final Set<Integer> groups = new HashSet<>();

  private final Set<Integer> groupsBeforeAGap = new HashSet<>();

  /**
   * The segments from that of the last batch on. Records that turn out to be missing were there.
   */
  private final List<LogSegment> sinceLastBatch = new ArrayList<>();

  LogReplay(DirectIo io, LogIndex index, DamageReports damageReports) {
    this.io = io;
    this.index = index;
    this.damageReports = damageReports;
  }

  /** 0 if no batch was read. */
  long firstBatch() {
    return firstBatch;
  }

  long lastBatch() {
    return lastBatch;
  }

  boolean foundGap() {
    return foundGap;
  }

  /** See {@link Disk#headPrecedesGap}. */
  Set<Integer> groupsBeforeAGap() {
    return groupsBeforeAGap;
  }

  /**
   * Writes the last batch again, unless the log has direct I/O. If its sync failed, Linux keeps it
   * in the page cache as if it had been written, and no later sync would put it on the disk.
   */
  void rewriteLastBatch() throws IOException {
    var segment = sinceLastBatch.isEmpty() ? null : sinceLastBatch.getFirst();
    if (io.direct() != null || segment == null || segment.damaged.get()) {
      return;
    }
    try (var file = FileChannel.open(segment.path, READ, WRITE)) {
      var block = ByteBuffer.allocate(DirectIo.BLOCK_BYTES);
      for (long at = lastBatchAt; at < segment.length; at += block.capacity()) {
        file.read(block.clear(), at);
        file.write(block.flip(), at);
      }
      file.force(false);
    }
  }

  /** Must be given the segments in order. */
  void read(LogSegment segment) throws IOException {
    try {
      if (!Files.isRegularFile(segment.path) || Files.size(segment.path) > 0) {
        readFrames(segment);
      }
    } catch (IOException e) {
      if (!LogFiles.isDamage(e) || Files.isRegularFile(segment.path)) {
        throw e; // A sync that fails is no damage, but a disk that cannot be trusted.
      }
      onGap();
      segment.damaged.set(true);
      damageReports.report(segment.path, "it cannot be opened");
    }
    index.add(segment);
  }

  private void readFrames(LogSegment segment) throws IOException {
    sinceLastBatch.add(segment);
    // Sync first: what the last process wrote without syncing is about to count as durable.
    try (var file = FileChannel.open(segment.path, WRITE)) {
      file.force(false);
    }
    segment.length = Files.size(segment.path);
    try (var reader = new SegmentReader(io, segment, _ -> {})) {
      segment.length = 0;
      var batch = new ArrayList<Found>();
      for (var found = next(reader, 0); found != null; found = next(reader, found.end)) {
        if (!batch.isEmpty() && batch.getFirst().frame.batch() != found.frame.batch()) {
          apply(segment, batch);
          batch.clear();
        }
        batch.add(found);
      }
      if (!batch.isEmpty() && isWhole(batch)) {
        apply(segment, batch);
      }
    }
  }

  private static @Nullable Found next(SegmentReader reader, long from) throws IOException {
    for (long at = from; ; ) {
      try {
        at = reader.findTag(at);
        var frame = at < 0 ? null : reader.frameAt(at);
        if (at < 0 || frame != null) {
          return frame == null ? null : new Found(at, reader.frameEnd(), frame);
        }
        at++;
      } catch (IOException e) {
        if (!LogFiles.isDamage(e)) {
          throw e;
        }
        reader.segment.damaged.set(true);
        at = DirectIo.alignUp(at + 1);
      }
    }
  }

  private void apply(LogSegment segment, List<Found> batch) {
    long number = batch.getFirst().frame.batch();
    if (!isWhole(batch) || (lastBatch > 0 && number != lastBatch + 1)) {
      onGap();
      sinceLastBatch.forEach(suspect -> suspect.damaged.set(true));
      damageReports.report(segment.path, "records are missing before byte " + batch.getLast().end);
    }
    batch.forEach(found -> index.apply(segment, found.at, found.frame.changes()));
    noteHeads(batch);
    lastBatchAt = batch.getFirst().at;
    segment.length = DirectIo.alignUp(batch.getLast().end);
    firstBatch = firstBatch == 0 ? number : firstBatch;
    lastBatch = number;
    sinceLastBatch.clear();
    sinceLastBatch.add(segment);
  }

  private void onGap() {
    foundGap = true;
    groupsBeforeAGap.addAll(groups);
  }

  private void noteHeads(List<Found> batch) {
    boolean whole = isWhole(batch);
    for (var found : batch) {
      for (var change : found.frame.changes()) {
        if (change instanceof Change.Put(var key, _) && Keys.isHead(key)) {
          groups.add(Keys.group(key));
          if (whole) {
            groupsBeforeAGap.remove(Keys.group(key));
          } else {
            groupsBeforeAGap.add(Keys.group(key));
          }
        }
      }
    }
  }

  private static boolean isWhole(List<Found> batch) {
    var last = batch.getLast().frame;
    return last.last() && last.part() == batch.size() - 1;
  }
}
