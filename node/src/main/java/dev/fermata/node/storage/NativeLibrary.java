package dev.fermata.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.regex.Pattern;
import net.jpountz.lz4.LZ4Factory;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * Loads the native libraries of RocksDB and LZ4, and deletes their temporary copies at once. Their
 * own loaders do that only at a clean exit, and so leave a copy at every crash.
 */
final class NativeLibrary {
  private static final String PREFIX = "fermata-library-";
  private static final Path MAPPINGS = Path.of("/proc/self/maps");

  private static final Pattern COPY_OF_LZ4 = Pattern.compile("(?m)/.*/liblz4-java-\\d+\\.so$");

  /** No process that is still running takes this long to load a library. */
  private static final Duration ABANDONED_AFTER = Duration.ofMinutes(10);

  private NativeLibrary() {}

  /**
   * Loads them through the temporary folder.
   *
   * @throws IllegalStateException if that is missing, full, read-only or mounted with noexec
   */
  static synchronized void load() {
    try {
      copyAndLoad();
    } catch (IOException | UnsatisfiedLinkError e) {
      throw new IllegalStateException(
          ("Cannot load RocksDB's library through the temporary folder %s: %s. That folder must be"
                  + " writable, have 20 MiB free, and not be mounted with noexec. To choose another,"
                  + " set FERMATA_JVM_FLAGS=-Djava.io.tmpdir=FOLDER.")
              .formatted(System.getProperty("java.io.tmpdir"), e),
          e);
    }
  }

  private static void copyAndLoad() throws IOException {
    var folder = Files.createTempDirectory(PREFIX);
    try {
      deleteAbandonedBeside(folder);
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      RocksDB.loadLibrary();
    } finally {
      delete(folder.toFile());
    }
    var _ = LZ4Factory.fastestInstance();
    deleteCopyOfLz4();
  }

  /** Those of processes that were killed while they loaded. Another user's are left alone. */
  private static void deleteAbandonedBeside(Path own) throws IOException {
    long limit = own.toFile().lastModified() - ABANDONED_AFTER.toMillis();
    try (var folders = Files.newDirectoryStream(own.resolveSibling("."), PREFIX + "*")) {
      for (var other : folders) {
        try {
          if (other.toFile().lastModified() < limit
              && Files.isDirectory(other, NOFOLLOW_LINKS)
              && Files.getOwner(other, NOFOLLOW_LINKS).equals(Files.getOwner(own))) {
            delete(other.toFile());
          }
        } catch (NoSuchFileException _) {
          // Another node has just deleted it.
        }
      }
    }
  }

  /** LZ4 does not say where it has put its copy, but Linux does. */
  private static void deleteCopyOfLz4() throws IOException {
    if (!Files.exists(MAPPINGS)) {
      return;
    }
    var copy = COPY_OF_LZ4.matcher(new String(Files.readAllBytes(MAPPINGS), UTF_8));
    if (copy.find()) {
      Files.deleteIfExists(Path.of(copy.group()));
      Files.deleteIfExists(Path.of(copy.group() + ".lck"));
    }
  }

  private static void delete(File folder) {
    for (var file : Objects.requireNonNullElse(folder.listFiles(), new File[0])) {
      var _ = file.delete();
    }
    var _ = folder.delete();
  }
}
