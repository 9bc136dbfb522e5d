package dev.fermata.node.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.StringValue;
import dev.fermata.replication.disk.Checksummed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A note in a database's folder of how long its manifest was after the last flush. A manifest that
 * is cut between two records looks intact, so only this tells such damage from a crash. RocksDB has
 * synced those bytes before they are noted, so no crash leaves fewer.
 */
final class ManifestLength {
  static final String FILE = "FLUSHED";

  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  private final Path folder;
  private String noted = "";

  ManifestLength(Path folder) {
    this.folder = folder;
  }

  /** Durably notes the length. If that fails, an earlier note stays, which is still true. */
  synchronized void note(RocksDB db) {
    try {
      var live = db.getLiveFiles(false);
      for (String name : live.files) {
        if (name.contains("MANIFEST")) {
          write(Path.of(name).getFileName() + " " + live.manifestFileSize);
        }
      }
    } catch (IOException | RocksDBException e) {
      LOG.warn("Cannot note the length of the manifest of {}: {}", folder, e.toString());
    }
  }

  private void write(String note) throws IOException {
    if (note.equals(noted)) {
      return;
    }
    Path file = folder.resolve(FILE);
    Path next = folder.resolve(FILE + ".next");
    Files.write(next, Checksummed.seal(StringValue.of(note)));
    RecordFiles.sync(next, WRITE);
    if (Files.isDirectory(file)) {
      SetAside.move(file, FILE);
    }
    Files.move(next, file, ATOMIC_MOVE);
    RecordFiles.sync(folder, READ);
    noted = note;
  }

  /** Whether this manifest was once longer, or the note that would say so cannot be read. */
  static boolean mayHaveShrunk(Path folder, String manifest, long length) {
    StringValue note;
    try {
      note = Checksummed.open(Files.readAllBytes(folder.resolve(FILE)), StringValue.parser());
    } catch (NoSuchFileException _) {
      return false; // An earlier version wrote this folder.
    } catch (IOException _) {
      return true;
    }
    if (note == null) {
      return true;
    }
    String prefix = manifest + " ";
    return note.getValue().startsWith(prefix)
        && Long.parseLong(note.getValue().substring(prefix.length())) > length;
  }

  /** Gives a copy of the folder the note too, so that it is still protected if it is moved back. */
  static void keep(Path folder, Path copy) {
    try {
      if (Files.isRegularFile(folder.resolve(FILE))) {
        Files.write(copy.resolve(FILE), Files.readAllBytes(folder.resolve(FILE)));
        RecordFiles.sync(copy.resolve(FILE), WRITE);
      }
    } catch (IOException e) {
      LOG.warn("Cannot keep the length of the manifest of {}: {}", folder, e.toString());
    }
  }

  /** The note may be unreadable, so it is not copied like the other files. */
  static boolean isItsFile(Path file) {
    return String.valueOf(file.getFileName()).startsWith(FILE);
  }
}
