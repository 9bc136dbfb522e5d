package dev.fermata.node.storage;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * One file of a database, with the way to verify its bytes. RocksDB's Java API verifies only
 * tables, a whole database at a time and at full speed. So blob files and the manifest are checked
 * here by their documented formats ("BlobDB" and "Write Ahead Log File Format" in RocksDB's wiki).
 */
sealed interface LiveFile {
  int BUFFER_BYTES = 64 << 10;

  Path path();

  /** Reads the file to the end, and returns whether it is intact. */
  boolean verify(InputStream in) throws IOException;

  static List<LiveFile> of(RocksDB db, Path folder) throws RocksDBException {
    var files = new ArrayList<LiveFile>();
    for (var table : db.getLiveFilesMetaData()) {
      int checksum = ByteBuffer.wrap(table.fileChecksum()).getInt();
      files.add(new Table(in(folder, table.fileName()), checksum));
    }
    var live = db.getLiveFiles(false);
    for (String name : live.files) {
      Path path = in(folder, name);
      if (name.endsWith(".blob")) {
        files.add(new Blobs(path));
      } else if (name.contains("MANIFEST")) {
        files.add(new Manifest(path, live.manifestFileSize));
        files.add(new Current(folder.resolve("CURRENT"), path.getFileName() + "\n"));
      }
    }
    return files;
  }

  private static Path in(Path folder, String name) {
    return folder.resolve(Path.of(name).getFileName());
  }

  /** A sorted table, whose CRC-32C was recorded in the manifest when it was written. */
  record Table(Path path, int checksum) implements LiveFile {
    @Override
    public boolean verify(InputStream in) throws IOException {
      var crc = new CRC32C();
      digest(in, Long.MAX_VALUE, crc, new byte[BUFFER_BYTES]);
      return (int) crc.getValue() == checksum;
    }
  }

  /** A blob file: a header, records that each have two checksums (lengths, data), and a footer. */
  @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
  record Blobs(Path path) implements LiveFile {
    private static final int MAGIC = 2395959;
    private static final int RECORD_HEADER_BYTES = 32;

    /** Every kind that some build has written. Their codes differ in more than one bit. */
    private static final List<CompressionType> COMPRESSIONS =
        List.of(CompressionType.LZ4_COMPRESSION, CompressionType.ZSTD_COMPRESSION);

    private static final int HEADER_BYTES = 30;

    /** The expected header, which has no checksum: version 1, default column family, no expiry. */
    private static ByteBuffer header(CompressionType compression) {
      var header = ByteBuffer.allocate(HEADER_BYTES).order(LITTLE_ENDIAN);
      return header.putInt(MAGIC).putInt(1).put(13, compression.getValue()).rewind();
    }

    @Override
    public boolean verify(InputStream in) throws IOException {
      if (COMPRESSIONS.stream().map(Blobs::header).noneMatch(read(in, HEADER_BYTES)::equals)) {
        return false;
      }
      var crc = new CRC32C();
      byte[] buffer = new byte[BUFFER_BYTES];
      while (true) {
        ByteBuffer header = read(in, RECORD_HEADER_BYTES);
        if (header.getInt(0) == MAGIC) {
          return checksum(header.array(), 28) == header.getInt(28) && in.read() < 0;
        }
        if (checksum(header.array(), 24) != header.getInt(24)) {
          return false;
        }
        crc.reset();
        digest(in, header.getLong(0) + header.getLong(8), crc, buffer);
        if (masked(crc) != header.getInt(28)) {
          return false;
        }
      }
    }
  }

  /**
   * The manifest: blocks of checksummed records. It grows, so only {@code length} bytes are read.
   */
  @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
  record Manifest(Path path, long length) implements LiveFile {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int RECORD_HEADER_BYTES = 7;

    /** The highest type of a record: the last fragment. Those above are for write-ahead logs. */
    private static final int LAST_TYPE = 4;

    enum Condition {
      INTACT,
      /** It is intact up to a last record that a crash may have left unfinished. */
      TORN,
      DAMAGED
    }

    @Override
    public boolean verify(InputStream in) throws IOException {
      return conditionOf(read(in, Math.toIntExact(length)).array()) == Condition.INTACT;
    }

    static Condition conditionOf(byte[] bytes) {
      var file = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
      for (int at = 0; at < bytes.length; ) {
        int leftInBlock = BLOCK_BYTES - at % BLOCK_BYTES;
        if (leftInBlock < RECORD_HEADER_BYTES) {
          at += leftInBlock;
          continue;
        }
        if (bytes.length - at < RECORD_HEADER_BYTES || areZerosFrom(at, bytes)) {
          return Condition.TORN;
        }
        int size = RECORD_HEADER_BYTES + Short.toUnsignedInt(file.getShort(at + Integer.BYTES));
        int typeAt = at + RECORD_HEADER_BYTES - 1;
        if (bytes[typeAt] < 1 || bytes[typeAt] > LAST_TYPE || size > leftInBlock) {
          return Condition.DAMAGED;
        }
        if (size > bytes.length - at) {
          return Condition.TORN;
        }
        var crc = new CRC32C();
        crc.update(bytes, typeAt, at + size - typeAt);
        if (masked(crc) != file.getInt(at)) {
          return Condition.DAMAGED;
        }
        at += size;
      }
      return Condition.INTACT;
    }

    private static boolean areZerosFrom(int at, byte[] bytes) {
      return IntStream.range(at, bytes.length).allMatch(i -> bytes[i] == 0);
    }
  }

  /** The file CURRENT, which holds the manifest's name. */
  record Current(Path path, String content) implements LiveFile {
    @Override
    public boolean verify(InputStream in) throws IOException {
      return Arrays.equals(in.readNBytes(content.length() + 1), content.getBytes(US_ASCII));
    }
  }

  private static ByteBuffer read(InputStream in, int count) throws IOException {
    byte[] bytes = in.readNBytes(count);
    if (bytes.length < count) {
      throw new EOFException();
    }
    return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
  }

  /** Adds this many bytes to a checksum, or as many as there are. */
  private static void digest(InputStream in, long count, CRC32C crc, byte[] buffer)
      throws IOException {
    for (long left = count; left > 0; ) {
      int read = in.read(buffer, 0, (int) Math.min(left, buffer.length));
      if (read < 0) {
        return;
      }
      crc.update(buffer, 0, read);
      left -= read;
    }
  }

  private static int checksum(byte[] bytes, int count) {
    var crc = new CRC32C();
    crc.update(bytes, 0, count);
    return masked(crc);
  }

  /** RocksDB's stored form of a checksum. */
  private static int masked(CRC32C crc) {
    return Integer.rotateRight((int) crc.getValue(), 15) + 0xa282ead8;
  }
}
