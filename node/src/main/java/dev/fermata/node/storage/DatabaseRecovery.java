package dev.fermata.node.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Opens a database even if its files are damaged. A database that cannot be opened is moved aside
 * and replaced by an empty one, which replication then refills. RocksDB's own repair is never used,
 * since it keeps some writes and drops others.
 */
final class DatabaseRecovery {
  private DatabaseRecovery() {}

  static RocksDB open(Path folder, Options options, DamageReports damageReports)
      throws IOException {
    try {
      String why = "its file CURRENT is missing";
      if (Files.exists(folder.resolve("CURRENT")) || !holdsData(folder)) {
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

  /** Whether the error means damage. A full disk, a permission error or a newer format does not. */
  static boolean isDamage(RocksDBException e) {
    Status status = e.getStatus();
    String message = String.valueOf(e.getMessage());
    return status != null
        && (status.getCode() == Status.Code.Corruption
            || status.getCode() == Status.Code.NotFound
            || message.contains("No such file or directory")
            || message.contains("While pread"));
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
    return SetAside.move(folder, folder.getFileName().toString().replaceFirst("-.*", ""));
  }
}
