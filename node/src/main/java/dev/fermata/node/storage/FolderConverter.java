package dev.fermata.node.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the files of a data folder to the form that the rest of this package knows, before any is
 * opened. That takes only renaming those which an earlier version named with the digits of its
 * machine's language.
 *
 * <p>That version never found such files again, and began afresh beside them at each start. So a
 * folder may hold the files of several starts, and those that were written last count. A wrong
 * choice gives an old copy of the disk, which the replicas never trust without proof. No data is
 * deleted, and after a crash the work is done again.
 */
final class FolderConverter {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  private record Segment(LogSegment file, long firstBatch, long lastBatch, FileTime written) {
    boolean continues(Segment earlier) {
      return file.number > earlier.file.number && firstBatch == earlier.lastBatch + 1;
    }
  }

  private record State(Path folder, int group, long age, long number, FileTime written) {}

  private FolderConverter() {}

  /** Converts the folders of the log and of the states, either of which may be missing. */
  static void convert(Path log, Path states) throws IOException {
    if (Files.exists(log.resolve("IDENTITY"))) {
      throw new IllegalStateException(
          log
              + " is in the format of an older version of Fermata, and was not changed. Take a"
              + " backup with that version, and restore it with this one.");
    }
    renameSegments(Files.createDirectories(log));
    renameStates(Files.createDirectories(states));
  }

  /**
   * A file's name with the digits 0 to 9. Its URI has its bytes, whatever the machine's charset.
   */
  private static String plainName(Path file) {
    var plain = new StringBuilder();
    nameOf(file)
        .codePoints()
        .map(it -> Character.isDigit(it) ? '0' + Character.digit(it, 10) : it)
        .forEach(plain::appendCodePoint);
    return plain.toString();
  }

  private static String nameOf(Path file) {
    return file.toUri().getPath().replaceFirst("/$", "").replaceFirst(".*/", "");
  }

  private static boolean isLocalized(Path file) {
    return !plainName(file).equals(nameOf(file));
  }

  /** Gives plain names to the segments of the latest log, and sets all others aside. */
  private static void renameSegments(Path folder) throws IOException {
    var files = new ArrayList<LogSegment>();
    for (Path path : filesIn(folder).stream().sorted().toList()) {
      var segment = LogSegment.at(path, plainName(path));
      if (segment != null) {
        files.add(segment);
      }
    }
    if (files.stream().noneMatch(file -> isLocalized(file.path))) {
      return;
    }
    var io = DirectIo.in(folder);
    var segments = new ArrayList<Segment>();
    for (var file : files) {
      var replay = new LogReplay(io, new LogIndex(), new DamageReports());
      replay.read(file);
      if (replay.lastBatch() > 0) {
        var written = Files.getLastModifiedTime(file.path);
        segments.add(new Segment(file, replay.firstBatch(), replay.lastBatch(), written));
      }
    }
    var latest = latestLog(segments).stream().map(Segment::file).toList();
    // The plain names go first, since a localized one must be left for as long as there is work.
    files.sort(comparing(file -> isLocalized(file.path)));
    for (var file : files) {
      if (Files.size(file.path) == 0) {
        Files.delete(file.path);
      } else if (!latest.contains(file)) {
        Path aside = SetAside.move(file.path, plainName(file.path));
        LOG.warn("{} is no part of the latest log, and can be deleted once all is well", aside);
      }
    }
    for (var file : latest) {
      Files.move(file.path, folder.resolve(plainName(file.path)));
    }
    RecordFiles.sync(folder, READ);
  }

  /** The segment that was written last, with those whose batches lead up to it or follow it. */
  private static Collection<Segment> latestLog(List<Segment> segments) {
    var log = new ArrayDeque<Segment>();
    latest(segments, _ -> true).ifPresent(log::add);
    for (int known = 0; known < log.size(); ) {
      known = log.size();
      latest(segments, log.getFirst()::continues).ifPresent(log::addFirst);
      // Copying a folder can change the files' times, so the last written may not be the last.
      var last = List.of(log.getLast());
      latest(segments, next -> segments.stream().filter(next::continues).toList().equals(last))
          .ifPresent(log::addLast);
    }
    return log;
  }

  private static Optional<Segment> latest(List<Segment> segments, Predicate<Segment> wanted) {
    return segments.stream().filter(wanted).max(comparing(Segment::written));
  }

  /** Gives plain names to the states, and makes each group's last written one its youngest. */
  private static void renameStates(Path folder) throws IOException {
    var states = new ArrayList<State>();
    for (Path own : filesIn(folder)) {
      var name = StateDatabases.FOLDER.matcher(plainName(own));
      if (name.matches()) {
        int group = Integer.parseInt(name.group(1));
        long number = Long.parseUnsignedLong(name.group(3), 16);
        states.add(new State(own, group, Long.parseLong(name.group(2)), number, lastWrite(own)));
      }
    }
    for (var group : states.stream().collect(groupingBy(State::group)).values()) {
      if (group.stream().anyMatch(state -> isLocalized(state.folder))) {
        renameByLastWrite(group);
        RecordFiles.sync(folder, READ);
      }
    }
  }

  private static void renameByLastWrite(List<State> group) throws IOException {
    long age = group.stream().mapToLong(State::age).max().orElseThrow() + group.size();
    var order = comparing(State::written).thenComparing(comparingLong(State::age));
    for (var state : group.stream().sorted(order.reversed()).toList()) {
      String name = StateDatabases.nameOf(state.group, age--, state.number);
      Files.move(state.folder, state.folder.resolveSibling(name));
    }
  }

  /** When a database's manifest was last written, or the earliest time if that cannot be read. */
  private static FileTime lastWrite(Path database) {
    var latest = FileTime.fromMillis(0);
    try (var manifests = Files.newDirectoryStream(database, "MANIFEST-*")) {
      for (Path manifest : manifests) {
        var written = Files.getLastModifiedTime(manifest);
        latest = written.compareTo(latest) > 0 ? written : latest;
      }
    } catch (IOException _) {
      // Opening the database will report the damage.
    }
    return latest;
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.toList();
    }
  }
}
