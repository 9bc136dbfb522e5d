package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.disk.Change;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CompactionSettingsTest {
  private static final int BLOB_BYTES = 64 << 10;

  private final Random random = new Random(1);

  @Test
  void aUsualCompactionMergesSmallBlobFiles(@TempDir Path dir) throws Exception {
    NativeLibrary.load();
    try (var tuning = new Tuning();
        var database = new Database(dir, tuning.state, new DamageReports())) {
      var oldest = fillUntilCompacted(database, BLOB_BYTES);

      assertThat(blobFilesOf(database)).doesNotContain(oldest);
    }
  }

  @Test
  void onlyAFullCompactionMovesLargeOnes(@TempDir Path dir) throws Exception {
    NativeLibrary.load();
    try (var tuning = new Tuning();
        var database = new Database(dir, tuning.state, new DamageReports())) {
      var oldest = fillUntilCompacted(database, CompactionSettings.LARGE_BLOB_FILE_BYTES);
      assertThat(blobFilesOf(database)).contains(oldest).hasSize(Tuning.MERGED_RUNS);

      assertThat(database.compact()).isTrue();
      assertThat(blobFilesOf(database)).doesNotContain(oldest);
    }
  }

  /** Returns the first blob file. */
  private Path fillUntilCompacted(Database database, long fileBytes) throws InterruptedException {
    addFile(database, fileBytes);
    var oldest = blobFilesOf(database).getFirst();
    for (int i = 1; i < Tuning.MERGED_RUNS; i++) {
      addFile(database, fileBytes);
    }
    while (database.newestFiles() > 0 || database.isCompacting()) {
      Thread.sleep(10);
    }
    return oldest;
  }

  private static List<Path> blobFilesOf(Database database) {
    return database.liveFiles().stream()
        .filter(LiveFile.Blobs.class::isInstance)
        .map(LiveFile::path)
        .toList();
  }

  private void addFile(Database database, long bytes) {
    database.write(
        Stream.<Change>generate(() -> new Change.Put(noise(16), noise(BLOB_BYTES)))
            .limit(bytes / BLOB_BYTES)
            .toList());
    database.flush();
  }

  private byte[] noise(int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
