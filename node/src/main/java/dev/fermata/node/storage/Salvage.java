package dev.fermata.node.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a database whatever has happened to its files. A damaged one is set aside, never repaired,
 * since a repair keeps some writes and drops others. The replicas find it empty and are refilled.
 */
final class Salvage {
  /** A file of this name in a database's folder says that it was found damaged while in use. */
  static final String CONDEMNED = "DAMAGED";

  /** A larger database is checked only as it is read, to keep a restart short. */
  private static final long MAX_VERIFIED_BYTES = 1L << 30;

  private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

  private Salvage() {}

  static RocksDB open(Path folder, Options options) throws IOException {
    try {
      if (Files.exists(folder.resolve(CONDEMNED))) {
        setAside(folder, "a read or a compaction failed its checksum");
      } else if (!Files.exists(folder.resolve("CURRENT")) && holdsData(folder)) {
        setAside(folder, "its file CURRENT is missing");
      }
      try {
        return openVerified(folder, options);
      } catch (RocksDBException e) {
        if (!isDamage(e)) {
          throw e;
        }
        setAside(folder, String.valueOf(e.getMessage()));
        return openVerified(folder, options);
      }
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** As opposed to a full disk, a lack of rights, or a newer format: those leave the data good. */
  static boolean isDamage(RocksDBException e) {
    Status status = e.getStatus();
    return status != null
        && (status.getCode() == Status.Code.Corruption
            || status.getCode() == Status.Code.NotFound
            || String.valueOf(e.getMessage()).contains("No such file or directory"));
  }

  private static RocksDB openVerified(Path folder, Options options) throws RocksDBException {
    RocksDB db = RocksDB.open(options, folder.toString());
    try {
      if (db.getLongProperty("rocksdb.live-sst-files-size") <= MAX_VERIFIED_BYTES) {
        db.verifyChecksum();
      }
      return db;
    } catch (RocksDBException e) {
      db.close();
      throw e;
    }
  }

  private static boolean holdsData(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return false;
    }
    try (var files = Files.list(folder)) {
      return files.map(Path::toString).anyMatch(f -> f.endsWith(".sst") || f.endsWith(".log"));
    }
  }

  /** Only the latest is kept, or repeated damage would fill the disk. */
  private static void setAside(Path folder, String why) throws IOException {
    Path aside = folder.resolveSibling(folder.getFileName() + ".damaged");
    if (Files.exists(aside)) {
      try (var files = Files.walk(aside)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
    Files.move(folder, aside);
    LOG.warn(
        "{} is damaged: {}. It was moved to {}, and this node's replicas will be refilled from the others.",
        folder,
        why,
        aside);
  }
}
