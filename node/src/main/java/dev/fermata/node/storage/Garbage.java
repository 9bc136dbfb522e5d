package dev.fermata.node.storage;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * An estimate of how much of a state's files a compaction would free. RocksDB learns that only by
 * compacting, so this goes by the files themselves, and a restart forgets nothing.
 *
 * <p>In tables, each deletion is taken to cancel one row, and all rows to be of one size. Values in
 * blob files differ too much for that. So bytes of those files are drawn at random, and the key of
 * each one's record is looked up.
 */
record Garbage(long deadBytes, long liveBytes) {
  /** Less is not worth a compaction's syncs. */
  static final long MIN_BYTES = 4 << 20;

  /** The share of dead blobs is then known to about six points. */
  private static final int SAMPLES = 64;

  private static final int WINDOW_BYTES = 32 << 10;

  /** A blob's record begins with the length of its key, and the key follows its header. */
  private static final int RECORD_HEADER_BYTES = 32;

  private static final int MAX_KEY_BYTES = 8 << 20;
  private static final int MAX_VARINT_BYTES = 5;

  /** The size and the counts of all of a database's tables. */
  record Rows(long bytes, long entries, long deletions) {}

  /** A compaction then rewrites no more than it frees, so deletions pay for it. */
  boolean isWorthFreeing() {
    return deadBytes >= Math.max(MIN_BYTES, liveBytes);
  }

  /** Whether it is too far from being worth freeing for another sample to say otherwise. */
  boolean isClearlyLittle() {
    return 2 * deadBytes < liveBytes;
  }

  /**
   * @param prefix how all the database's keys begin. It holds a random number, so it shows where
   *     records begin
   */
  static Garbage in(Database database, byte[] prefix, RandomGenerator random) throws IOException {
    var rows = database.rows();
    double deadRows = Math.min(1, 2.0 * rows.deletions / Math.max(1, rows.entries));
    var blobFiles = new TreeMap<Long, Path>();
    long blobBytes = 0;
    for (var file : database.liveFiles()) {
      if (file instanceof LiveFile.Blobs) {
        blobFiles.put(blobBytes, file.path());
        blobBytes += Files.size(file.path());
      }
    }
    int deadSamples = 0;
    for (int i = 0; i < SAMPLES && blobBytes > 0; i++) {
      long drawn = (long) ((i + random.nextDouble()) / SAMPLES * blobBytes);
      var file = blobFiles.floorEntry(drawn);
      deadSamples += isDead(database, prefix, file.getValue(), drawn - file.getKey()) ? 1 : 0;
    }
    // A value that a compaction has moved looks alive in its old file, but RocksDB knows of that.
    long deadBlobs = Math.max(blobBytes * deadSamples / SAMPLES, database.knownDeadBlobBytes());
    long dead = (long) (rows.bytes * deadRows) + deadBlobs;
    return new Garbage(dead, Math.max(0, rows.bytes + blobBytes - dead));
  }

  /** Whether the key of the record at this offset is gone, or has a value of another length. */
  private static boolean isDead(Database database, byte[] prefix, Path path, long offset)
      throws IOException {
    try (var file = FileChannel.open(path)) {
      long keyAt = lastIndexOf(prefix, file, offset);
      if (keyAt < RECORD_HEADER_BYTES) {
        return false;
      }
      var header = ByteBuffer.wrap(read(file, keyAt - RECORD_HEADER_BYTES, Long.BYTES));
      long keyBytes = header.order(LITTLE_ENDIAN).getLong();
      if (keyBytes < prefix.length || keyBytes > MAX_KEY_BYTES) {
        return false; // The file is damaged, which the scrubber will report.
      }
      byte[] value = database.get(read(file, keyAt, (int) keyBytes));
      // A compressed value begins with its real length.
      byte[] length = read(file, keyAt + keyBytes, MAX_VARINT_BYTES);
      return value == null
          || value.length != CodedInputStream.newInstance(length).readRawVarint32();
    }
  }

  /** Where these bytes last begin at or before an offset, or -1. */
  private static long lastIndexOf(byte[] wanted, FileChannel file, long offset) throws IOException {
    for (long last = offset; last >= 0; last -= WINDOW_BYTES) {
      long first = Math.max(0, last - WINDOW_BYTES);
      byte[] window = read(file, first, (int) (last - first) + wanted.length);
      for (int at = (int) (last - first); at >= 0; at--) {
        if (window[at] == wanted[0]
            && Arrays.equals(window, at, at + wanted.length, wanted, 0, wanted.length)) {
          return first + at;
        }
      }
    }
    return -1;
  }

  /** Zeros stand for what lies beyond the file's end. */
  private static byte[] read(FileChannel file, long offset, int count) throws IOException {
    byte[] bytes = new byte[count];
    var buffer = ByteBuffer.wrap(bytes);
    for (int read = 0; read >= 0 && buffer.hasRemaining(); ) {
      read = file.read(buffer, offset + buffer.position());
    }
    return bytes;
  }
}
