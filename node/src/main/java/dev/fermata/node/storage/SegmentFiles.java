package dev.fermata.node.storage;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.READ;
import static java.util.function.Predicate.not;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The files of the log's folder. A dropped segment's file is kept as a spare and written over,
 * since a sync that changes no metadata takes a third of the time. For one thread at a time.
 */
final class SegmentFiles {
  private static final String SPARE = ".spare";

  private final Path folder;
  private final Deque<Path> spares = new ArrayDeque<>();
  private long lastNumber;

  SegmentFiles(Path folder) {
    this.folder = folder;
  }

  /** Lists the segments that an earlier process left, oldest first. */
  List<LogSegment> list() throws IOException {
    var segments = new ArrayList<LogSegment>();
    try (var files = Files.list(folder)) {
      for (Path file : files.sorted().toList()) {
        var segment = LogSegment.at(file);
        if (segment != null) {
          segments.add(segment);
          lastNumber = segment.number;
        } else if (file.toString().endsWith(SPARE)) {
          spares.add(file);
        }
      }
    }
    return segments;
  }

  /** Durably makes the next segment's file. Without a spare, it grows as it is written. */
  LogSegment create() throws IOException {
    var segment = LogSegment.create(folder, ++lastNumber);
    if (Files.notExists(folder)) {
      RecordFiles.sync(Files.createDirectories(folder).resolve(".."), READ);
    }
    spares.removeIf(not(Files::isRegularFile));
    if (spares.isEmpty()) {
      Files.createFile(segment.path);
    } else {
      Files.move(spares.remove(), segment.path);
    }
    RecordFiles.sync(folder, READ);
    return segment;
  }

  /**
   * Turns a segment's file into a spare. It syncs at once, since after a crash an older segment
   * must not reappear when a newer one is gone. A damaged segment is set aside, since the records
   * that could not be read may exist nowhere else.
   */
  void drop(LogSegment segment) throws IOException {
    if (!Files.exists(segment.path)) {
      return;
    }
    if (segment.damaged.get()) {
      SetAside.move(segment.path, String.valueOf(segment.path.getFileName()));
    } else {
      // The spare exists already if an old copy of the folder was unpacked over it.
      Path spare = folder.resolve(segment.path.getFileName() + SPARE);
      spares.remove(spare);
      spares.add(Files.move(segment.path, spare, REPLACE_EXISTING));
      RecordFiles.sync(folder, READ);
    }
  }

  /** Deletes one spare if there are more than this, and says whether it did. */
  boolean deleteSpareBeyond(int count) throws IOException {
    boolean surplus = spares.size() > count;
    if (surplus) {
      Files.deleteIfExists(spares.remove());
    }
    return surplus;
  }
}
