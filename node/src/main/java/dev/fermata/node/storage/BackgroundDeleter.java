package dev.fermata.node.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Deletes folders in the background at a limited rate, because a file system that discards (trims)
 * freed blocks delays every sync meanwhile. The queue has one entry for each folder on disk.
 */
final class BackgroundDeleter implements AutoCloseable {
  private static final long BYTES_PER_SECOND = 256 << 20;

  private final Path folder;
  private final AtomicInteger queued = new AtomicInteger();
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("trash").daemon().factory());

  BackgroundDeleter(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
    try (var left = Files.list(folder)) {
      left.forEach(this::deleteLater);
    }
  }

  /** When this returns, the folder is durably gone from where it was. */
  void add(Path doomed) {
    try {
      Files.createDirectories(folder);
      Path moved = Files.move(doomed, folder.resolve(UUID.randomUUID().toString()));
      RecordFiles.sync(doomed.resolveSibling("."), READ);
      deleteLater(moved);
    } catch (NoSuchFileException _) {
      // Somebody has removed it.
    } catch (IOException e) {
      throw DiskFailure.halt(doomed, e);
    }
  }

  /** Whether more room is about to be free. */
  boolean isBusy() {
    return queued.get() > 0;
  }

  private void deleteLater(Path doomed) {
    queued.incrementAndGet();
    thread.execute(
        () -> {
          delete(doomed);
          queued.decrementAndGet();
        });
  }

  private static void delete(Path doomed) {
    try (var files = Files.list(doomed)) {
      for (Path file : files.toList()) {
        long bytes = file.toFile().length(); // RocksDB may just have removed its own trash.
        Files.deleteIfExists(file);
        LockSupport.parkNanos(bytes / 1024 * SECONDS.toNanos(1) / (BYTES_PER_SECOND / 1024));
      }
      Files.delete(doomed);
    } catch (IOException e) {
      LoggerFactory.getLogger(BackgroundDeleter.class)
          .warn("Cannot delete {}: {}. The next start will try again.", doomed, e.toString());
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
  }
}
