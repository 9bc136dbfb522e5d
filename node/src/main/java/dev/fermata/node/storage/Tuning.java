package dev.fermata.node.storage;

import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * RocksDB's settings. Its native memory is at most three memtables of 32 MB for each busy replica's
 * state, one cache of 64 MB, and about 2 bytes of filter and index for each key of the state.
 */
final class Tuning implements AutoCloseable {
  /**
   * Each value is compressed alone, as it is flushed, and Zstandard took an eighth of a node's CPU
   * for that. Before changing this, make the scrubber accept the new kind: see {@link
   * LiveFile.Blobs}.
   */
  static final CompressionType BLOB_COMPRESSION = CompressionType.LZ4_COMPRESSION;

  static final int MIN_BLOB_BYTES = 3 << 10;

  /** The share of the blob files, oldest first, whose live values a usual compaction moves. */
  static final double REWRITTEN_BLOB_FILES = 0.25;

  private static final long MB = 1 << 20;

  /** Deletion is no longer rate-limited once obsolete files are this many times the live ones. */
  private static final double MAX_TRASH = 3;

  private final SstFileManager files = rateLimitedDeletions();
  private final LRUCache cache = new LRUCache(64 * MB, 3);
  private final BloomFilter filter = new BloomFilter(10);

  final Options state =
      common()
          // What is overwritten or deleted within a few seconds then never reaches the disk.
          .setWriteBufferSize(32 * MB)
          // There is one such database for each replica, so an idle one must be small.
          .setArenaBlockSize(MB / 4)
          .setMaxOpenFiles(128)
          .setCompressionType(CompressionType.LZ4_COMPRESSION)
          .setMemtablePrefixBloomSizeRatio(0.01)
          .setMemtableWholeKeyFiltering(true)
          // New keys land all over the key space, so levels would be rewritten whole again and
          // again.
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setLevel0FileNumCompactionTrigger(6)
          // Large values are written once and seldom read. Kept apart from the keys, they are not
          // copied by every compaction. The record of a usual running workflow stays below the
          // size, since it is soon overwritten, and space in a blob file is freed only much later.
          .setEnableBlobFiles(true)
          .setMinBlobSize(MIN_BLOB_BYTES)
          .setBlobCompressionType(BLOB_COMPRESSION)
          .setEnableBlobGarbageCollection(true)
          .setBlobGarbageCollectionAgeCutoff(REWRITTEN_BLOB_FILES)
          .setTableFormatConfig(
              // Most reads are of absent keys, and filters kept in memory answer those cheaply.
              table().setFilterPolicy(filter).setCacheIndexAndFilterBlocks(false));

  /**
   * Rate-limits the deletion of files that a compaction leaves behind, because a file system that
   * discards (trims) freed blocks delays every sync meanwhile.
   */
  private static SstFileManager rateLimitedDeletions() {
    try {
      return new SstFileManager(Env.getDefault(), null, 96 * MB, MAX_TRASH, 4 * MB);
    } catch (RocksDBException e) {
      throw new IllegalStateException("RocksDB refused its settings", e);
    }
  }

  private Options common() {
    var unwrapped = new Properties();
    // The scrubber compares each table with this checksum.
    unwrapped.setProperty("file_checksum_gen_factory", "FileChecksumGenCrc32cFactory");
    try (var database = DBOptions.getDBOptionsFromProps(unwrapped);
        var family = new ColumnFamilyOptions()) {
      return new Options(database, family)
          .setCreateIfMissing(true)
          .setMaxWriteBufferNumber(3)
          .setAllowConcurrentMemtableWrite(false)
          // One flush and one compaction at a time, for the whole node, or they come in storms.
          .setMaxBackgroundJobs(2)
          .setMaxOpenFiles(512)
          .setMaxFileOpeningThreads(1)
          .setTableCacheNumshardbits(2)
          .setManifestPreallocationSize(64 << 10)
          .setMaxManifestFileSize(4 * MB)
          .setAvoidFlushDuringShutdown(true)
          .setSstFileManager(files)
          // Background files reach the disk in small steps, so that no fsync waits behind a big
          // one.
          .setBytesPerSync(MB)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setStatsDumpPeriodSec(0)
          .setKeepLogFileNum(2);
    }
  }

  private BlockBasedTableConfig table() {
    return new BlockBasedTableConfig()
        // Compression has a cost for each block, and finds more repeats in a larger one.
        .setBlockSize(16 << 10)
        .setBlockCache(cache)
        .setCacheIndexAndFilterBlocks(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  @Override
  public void close() {
    List.of(state, filter, cache, files).forEach(resource -> resource.close());
  }
}
