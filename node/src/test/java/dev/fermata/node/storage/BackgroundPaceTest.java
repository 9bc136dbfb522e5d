package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.disk.Change;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;

class BackgroundPaceTest {
  private final Random random = new Random(1);

  @Test
  @Timeout(120)
  void aLongMergeDoesNotLetTheFilesOfAnotherStatePileUp(@TempDir Path dir) throws Exception {
    NativeLibrary.load();
    try (var tuning = new Tuning();
        var limiter = new RateLimiter(20_000_000);
        var limited = new Options(tuning.state).setRateLimiter(limiter);
        var large =
            new Database(
                Files.createDirectory(dir.resolve("large")), limited, new DamageReports());
        var small =
            new Database(
                Files.createDirectory(dir.resolve("small")), tuning.state, new DamageReports())) {
      var pace = new BackgroundPace(() -> List.of(large, small), tuning, () -> Long.MAX_VALUE);
      pace.adjust();
      addFile(large, 5_000);
      addFile(large, 5_000);
      limiter.setBytesPerSecond(10_000);
      var merge = CompletableFuture.supplyAsync(large::compact, Thread.ofPlatform()::start);
      try {
        while (!large.isCompacting()) {
          Thread.sleep(10);
        }
        for (int i = 0; i < 2 * Tuning.MERGED_RUNS; i++) {
          addFile(small, 10);
        }

        while (small.newestFiles() > Tuning.MERGED_RUNS + 1) {
          pace.adjust();
          Thread.sleep(10);
        }

        assertThat(merge).isNotDone();
      } finally {
        limiter.setBytesPerSecond(1L << 30);
      }
      assertThat(merge.join()).isTrue();
    }
  }

  @Test
  void obsoleteFilesTakeAQuarterOfTheFreeRoomAtMost(@TempDir Path dir) throws Exception {
    assertThat(obsoleteMegabytes(dir, 20)).isBetween(3L, 5L + 2);
  }

  @Test
  void onARoomyDiskTheyWaitForTheirTurn(@TempDir Path dir) throws Exception {
    assertThat(obsoleteMegabytes(dir, 1_000)).isGreaterThan(15);
  }

  /** Rewrites a state of 1 MB twenty times, while next to nothing is deleted in its turn. */
  private long obsoleteMegabytes(Path dir, long freeMegabytes) throws Exception {
    NativeLibrary.load();
    try (var tuning = new Tuning();
        var database = new Database(dir, tuning.state, new DamageReports())) {
      tuning.files.setDeleteRateBytesPerSecond(1_000);
      for (int i = 0; i < 20; i++) {
        addFile(database, i == 0 ? 1_000 : 1);
        new BackgroundPace(() -> List.of(database), tuning, () -> freeMegabytes << 20).adjust();
        assertThat(database.compact()).isTrue();
      }
      var trash = dir.toFile().listFiles((_, name) -> name.endsWith(".trash"));
      return Stream.of(trash).mapToLong(File::length).sum() >> 20;
    }
  }

  private void addFile(Database database, int keys) {
    database.write(
        Stream.<Change>generate(() -> new Change.Put(noise(16), noise(1_000)))
            .limit(keys)
            .toList());
    database.flush();
  }

  private byte[] noise(int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
