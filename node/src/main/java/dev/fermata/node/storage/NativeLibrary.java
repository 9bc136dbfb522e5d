package dev.fermata.node.storage;

import java.io.IOException;
import java.nio.file.Files;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library. The default loader leaves a temporary copy at every crash. */
final class NativeLibrary {
  private NativeLibrary() {}

  static synchronized void load() throws IOException {
    var folder = Files.createTempDirectory("fermata");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      RocksDB.loadLibrary();
    } finally {
      try (var files = Files.list(folder)) {
        files.forEach(file -> file.toFile().delete());
      }
      var _ = folder.toFile().delete();
    }
  }
}
