package dev.fermata.node.storage;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One file of the log, and the locations of its records. {@link LogIndex}'s lock guards those. */
final class LogSegment {
  private static final Pattern NAME = Pattern.compile("(\\d{12})-(\\p{XDigit}{16})\\.log");

  /** Where one value is: a frame, and its place among that frame's changes. */
  static final class Location {
    final LogSegment segment;

    /** Its number among the segment's records. */
    final int record;

    final long frameAt;
    final int change;
    final byte[] key;
    final int bytes;

    Location(LogSegment segment, int record, long frameAt, int change, byte[] key, int bytes) {
      this.segment = segment;
      this.record = record;
      this.frameAt = frameAt;
      this.change = change;
      this.key = key;
      this.bytes = bytes;
    }
  }

  final long number;
  final long tag;
  final Path path;

  final SegmentRecords records = new SegmentRecords();

  /** Whether records of this segment were found, or are suspected, to be unreadable. */
  final AtomicBoolean damaged = new AtomicBoolean();

  /** How much of the file has been written and synced. */
  volatile long length;

  /** Whether the file has been deleted, or recycled for another segment. */
  volatile boolean dropped;

  private LogSegment(Path path, long number, long tag) {
    this.number = number;
    this.tag = tag;
    this.path = path;
  }

  Location location(int record) {
    return records.location(this, record);
  }

  static LogSegment create(Path folder, long number) {
    long tag = ThreadLocalRandom.current().nextLong() | 1;
    String name = String.format(Locale.ROOT, "%012d-%016x.log", number, tag);
    return new LogSegment(folder.resolve(name), number, tag);
  }

  /** Null if the file is not named like a segment. */
  static @Nullable LogSegment at(Path file) {
    return at(file, String.valueOf(file.getFileName()));
  }

  static @Nullable LogSegment at(Path file, String fileName) {
    var name = NAME.matcher(fileName);
    return name.matches()
        ? new LogSegment(
            file, Long.parseLong(name.group(1)), HexFormat.fromHexDigitsToLong(name.group(2)))
        : null;
  }
}
