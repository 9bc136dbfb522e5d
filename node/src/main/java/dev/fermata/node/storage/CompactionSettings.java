package dev.fermata.node.storage;

import java.util.random.RandomGenerator;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The settings of one database's compactions that follow its files. For one thread at a time. See
 * journal/hard-purchase.md.
 *
 * <p>A usual compaction moves old blobs only while their files are small, to merge those. Moving
 * large ones would mostly copy live values, and the {@link Compactor} frees the dead ones.
 *
 * <p>The second compaction comes after a random number of flushes. All states are flushed at one
 * period, so they would otherwise all be compacted in the same seconds, on every node, for ever.
 */
final class CompactionSettings {
  /** Blob files of this mean size are not worth merging. */
  static final long LARGE_BLOB_FILE_BYTES = 4 << 20;

  private static final int FEWEST_RUNS = 2;

  private record Values(double movedBlobFiles, int mergedRuns) {}

  private final int secondMergedRuns;
  private Values current = new Values(Tuning.REWRITTEN_BLOB_FILES, Tuning.MERGED_RUNS);
  private long flushes;

  CompactionSettings(RandomGenerator random) {
    secondMergedRuns = random.nextInt(FEWEST_RUNS, Tuning.MERGED_RUNS + 1);
  }

  void afterFlush(RocksDB db) throws RocksDBException {
    flushes++;
    forUsualCompactions(db);
  }

  void forUsualCompactions(RocksDB db) throws RocksDBException {
    long files = db.getLongProperty("rocksdb.num-blob-files");
    long bytes = db.getLongProperty("rocksdb.live-blob-file-size");
    boolean areLarge = files > 0 && bytes / files >= LARGE_BLOB_FILE_BYTES;
    long sinceTheFirst = flushes - Tuning.MERGED_RUNS;
    boolean isSecond = sinceTheFirst >= 0 && sinceTheFirst < secondMergedRuns - 1;
    set(
        db,
        new Values(
            areLarge ? 0 : Tuning.REWRITTEN_BLOB_FILES,
            isSecond ? secondMergedRuns : Tuning.MERGED_RUNS));
  }

  void forAFullCompaction(RocksDB db) throws RocksDBException {
    set(db, new Values(1, current.mergedRuns));
  }

  /**
   * Each change writes and syncs a file of options. If that fails, the change has still been made.
   */
  private void set(RocksDB db, Values next) throws RocksDBException {
    if (!next.equals(current)) {
      current = next;
      db.setOptions(
          MutableColumnFamilyOptions.builder()
              .setBlobGarbageCollectionAgeCutoff(next.movedBlobFiles)
              .setLevel0FileNumCompactionTrigger(next.mergedRuns)
              .build());
    }
  }
}
