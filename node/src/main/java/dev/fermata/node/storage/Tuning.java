package dev.fermata.node.storage;

import dev.fermata.node.transport.Descriptors;
import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteBufferManager;

/**
 * RocksDB's settings. The memtables, filters, indexes and blocks of all replicas are charged to one
 * cache, so their memory depends neither on the number of replicas nor on their size.
 */
final class Tuning implements AutoCloseable {
  /**
   * Each value is compressed alone, as it is flushed, and Zstandard took an eighth of a node's CPU
   * for that. Before changing this, make the scrubber accept the new kind: see {@link
   * LiveFile.Blobs}.
   */
  static final CompressionType BLOB_COMPRESSION = CompressionType.LZ4_COMPRESSION;

  static final int MIN_BLOB_BYTES = 3 << 10;

  /**
   * The share of the blob files, oldest first, whose live values a usual compaction moves, while
   * those files are small.
   */
  static final double REWRITTEN_BLOB_FILES = 0.25;

  /** A compaction is due once a database has this many sorted runs. */
  static final int MERGED_RUNS = 6;

  private static final long MB = 1 << 20;

  /** Deletion is no longer rate-limited once obsolete files are this many times the live ones. */
  private static final double MAX_TRASH = 3;

  /** Most reads are of absent keys, so blocks of data cannot drive this share of filters out. */
  private static final double FILTERS_SHARE = 0.8;

  private final LRUCache cache;
  private final WriteBufferManager memtables;
  private final BloomFilter filter = new BloomFilter(10);

  final SstFileManager files = rateLimitedDeletions();
  final Options state;

  Tuning() {
    this(Storage.memoryBytes(Runtime.getRuntime().maxMemory()));
  }

  /**
   * Memtables may take half of the memory. Beyond that, each is flushed when it is next written.
   */
  Tuning(long memoryBytes) {
    cache = new LRUCache(memoryBytes, 3, false, FILTERS_SHARE);
    memtables = new WriteBufferManager(memoryBytes / 2, cache);
    state = forState();
  }

  /** Beyond this many bytes of them, obsolete files are deleted at once. */
  void limitObsoleteFiles(long bytes) {
    files.setMaxTrashDBRatio(
        Math.min(MAX_TRASH, (double) bytes / Math.max(1, files.getTotalSize())));
  }

  private Options forState() {
    return common()
        .setWriteBufferManager(memtables)
        // What is overwritten or deleted within a few seconds then never reaches the disk.
        .setWriteBufferSize(32 * MB)
        // There is one such database for each replica, so an idle one must be small.
        .setArenaBlockSize(MB / 4)
        // A lookup in a file that is not open takes a hundred times as long.
        .setMaxOpenFiles(Descriptors.forOneState())
        .setTargetFileSizeBase(256 * MB)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setMemtablePrefixBloomSizeRatio(0.01)
        .setMemtableWholeKeyFiltering(true)
        // New keys land all over the key space, so levels would be rewritten whole again and
        // again.
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(MERGED_RUNS)
        // Large values are written once and seldom read. Kept apart from the keys, they are not
        // copied by every compaction. The record of a usual running workflow stays below the
        // size, since it is soon overwritten, and space in a blob file is freed only much later.
        .setEnableBlobFiles(true)
        .setMinBlobSize(MIN_BLOB_BYTES)
        .setBlobCompressionType(BLOB_COMPRESSION)
        .setEnableBlobGarbageCollection(true)
        .setBlobGarbageCollectionAgeCutoff(REWRITTEN_BLOB_FILES)
        .setTableFormatConfig(table());
  }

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
          // One flush for the whole node, and three compactions: see BackgroundPace.
          .setMaxBackgroundJobs(4)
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
        .setFilterPolicy(filter)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        // In parts, so that one which is not cached costs the read of a block, and not of a
        // megabyte.
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true)
        .setMetadataBlockSize(32 << 10)
        .setPinTopLevelIndexAndFilter(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  @Override
  public void close() {
    List.of(state, filter, memtables, cache, files).forEach(resource -> resource.close());
  }
}
