package dev.fermata.node.storage;

import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Value;
import java.nio.ByteBuffer;
import java.util.List;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Copies changes into a batch of RocksDB, through native buffers that it keeps. For one thread. */
final class BatchBuilder {
  private static final int KEPT_BYTES = 64 << 10;
  private static final int SMALL_CHANGE_BYTES = 96;

  private final ByteBuffer keys = ByteBuffer.allocateDirect(KEPT_BYTES);
  private final ByteBuffer values = ByteBuffer.allocateDirect(KEPT_BYTES);

  /** Estimates the batch's size, to avoid repeated copying as it grows. */
  static int sizeOf(List<Change> changes) {
    long bytes = 0;
    for (Change change : changes) {
      bytes += SMALL_CHANGE_BYTES + (change instanceof Change.Put put ? put.value().size() : 0);
    }
    return (int) Math.min(bytes, Integer.MAX_VALUE);
  }

  void add(Change change, WriteBatch batch) throws RocksDBException {
    switch (change) {
      case Change.Put(var key, Value.Plain(var value))
          when key.length + value.size() <= KEPT_BYTES -> {
        value.copyTo(values.clear());
        batch.put(keys.clear().put(key).flip(), values.flip());
      }
      case Change.Put(var key, var value) -> batch.put(key, value.toArray());
      case Change.Delete(var key) -> batch.delete(key);
      case Change.DeleteRange(var from, var to) -> batch.deleteRange(from, to);
    }
  }
}
