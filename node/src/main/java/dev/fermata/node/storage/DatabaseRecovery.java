package dev.fermata.node.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.fermata.node.storage.LiveFile.Manifest;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a database even if its files are damaged. A database that cannot be opened is moved aside
 * and replaced by an empty one, which replication then refills. RocksDB's own repair is never used,
 * since it keeps some writes and drops others.
 */
final class DatabaseRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  /** RocksDB's words for reading a file, and for opening one in order to read it. */
  private static final Pattern READING =
      Pattern.compile("While reading|for random read|for sequentially reading");

  /** RocksDB's minimum, with which it reads the fewest tables as it opens. */
  private static final int FEWEST_OPEN_FILES = 20;

  private DatabaseRecovery() {}

  static RocksDB open(Path folder, Options options, DamageReports damageReports)
      throws IOException {
    try {
      String why = faultBeforeOpening(folder);
      if (why == null) {
        if (namesAMissingFile(folder, options)) {
          setLinksAside(folder);
        }
        try {
          return RocksDB.open(options, folder.toString());
        } catch (RocksDBException e) {
          if (!isDamage(e)) {
            throw e;
          }
          why = String.valueOf(e.getMessage());
        }
      }
      damageReports.report(folder, "%s, so it was moved to %s".formatted(why, setAside(folder)));
      return RocksDB.open(options, folder.toString());
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Whether a database that is open now looks as if it could be opened again. */
  static boolean mayBeReopened(Path folder) {
    try {
      return Files.exists(folder.resolve("CURRENT")) && faultBeforeOpening(folder) == null;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Checks what RocksDB does not survive, and describes the fault if there is one. Without CURRENT
   * it would begin afresh, and on some damage to the manifest it never returns.
   */
  private static @Nullable String faultBeforeOpening(Path folder) throws IOException {
    if (Files.isRegularFile(folder)) {
      return "it is not a folder";
    }
    Path current = folder.resolve("CURRENT");
    if (!Files.exists(current)) {
      return holdsData(folder) ? "its file CURRENT is missing" : null;
    }
    Manifest.Condition condition;
    boolean mayBeCut;
    try {
      String name = new String(Files.readAllBytes(current), US_ASCII);
      if (!name.matches("MANIFEST-[0-9]+\n")) {
        return "its file CURRENT names no manifest";
      }
      byte[] manifest = Files.readAllBytes(folder.resolve(name.strip()));
      condition = Manifest.conditionOf(manifest);
      mayBeCut = ManifestLength.mayHaveShrunk(folder, name.strip(), manifest.length);
    } catch (IOException e) {
      if (!LogFiles.isDamage(e)) {
        throw e;
      }
      return "its manifest cannot be read (%s)".formatted(e);
    }
    if (condition == Manifest.Condition.TORN
        || (condition == Manifest.Condition.INTACT && mayBeCut)) {
      setLinksAside(folder);
    }
    return condition == Manifest.Condition.DAMAGED ? "its manifest fails its checksum" : null;
  }

  /**
   * Whether the manifest names a file that is gone, as one does that has lost the record of a
   * compaction. RocksDB checks only the newest tables, and would delete that compaction's output.
   */
  private static boolean namesAMissingFile(Path folder, Options options) {
    if (!Files.exists(folder.resolve("CURRENT"))) {
      return false;
    }
    try (var probing = new Options(options);
        var db =
            RocksDB.openReadOnly(probing.setMaxOpenFiles(FEWEST_OPEN_FILES), folder.toString())) {
      return db.getLiveFiles(false).files.stream()
          .filter(name -> name.endsWith(".sst") || name.endsWith(".blob"))
          .anyMatch(name -> Files.notExists(folder.resolve(Path.of(name).getFileName())));
    } catch (RocksDBException _) {
      return false; // Then it does not open for writing either, and nothing is deleted.
    }
  }

  /**
   * Keeps the files as they are, since RocksDB deletes the tables that a shortened manifest does
   * not name. If damage cut it, and not a crash, those may be the only copy.
   */
  private static void setLinksAside(Path folder) throws IOException {
    Path links = Files.createTempDirectory(folder.resolveSibling("."), "links");
    try (var files = Files.list(folder)) {
      for (Path file : files.filter(it -> !ManifestLength.isItsFile(it) && !isTrash(it)).toList()) {
        linkOrCopy(file, links.resolve(file.getFileName()));
      }
    }
    ManifestLength.keep(folder, links);
    RecordFiles.sync(links, READ);
    LOG.warn(
        "The manifest of {} may have lost its end. Its files as they were are kept in {}",
        folder,
        SetAside.move(links, groupOf(folder)));
  }

  /** RocksDB deletes such a file at any time, even after its database has been closed. */
  static boolean isTrash(Path file) {
    return file.toString().endsWith(".trash");
  }

  private static void linkOrCopy(Path file, Path link) throws IOException {
    try {
      Files.createLink(link, file);
    } catch (FileSystemException | UnsupportedOperationException _) {
      RecordFiles.sync(Files.copy(file, link), WRITE);
    }
  }

  /** Whether the error means damage. A full disk, a permission error or a newer format does not. */
  static boolean isDamage(RocksDBException e) {
    Status status = e.getStatus();
    String message = String.valueOf(e.getMessage());
    return status != null
        && (status.getCode() == Status.Code.Corruption
            || status.getCode() == Status.Code.NotFound
            || message.contains("No such file or directory")
            || message.contains("While pread")
            || LogFiles.isOfTheWrongKind(message)
            || (READING.matcher(message).find() && LogFiles.isBadSector(message)));
  }

  private static boolean holdsData(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return false;
    }
    try (var files = Files.list(folder)) {
      return files.map(Path::toString).anyMatch(f -> f.endsWith(".sst") || f.endsWith(".log"));
    }
  }

  /** Moves a database's folder aside, under the number of its group. */
  static Path setAside(Path folder) throws IOException {
    return SetAside.move(folder, groupOf(folder));
  }

  private static String groupOf(Path folder) {
    return folder.getFileName().toString().replaceFirst("-.*", "");
  }
}
