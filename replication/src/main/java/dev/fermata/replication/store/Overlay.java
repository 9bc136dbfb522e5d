package dev.fermata.replication.store;

import dev.fermata.core.port.Store;
import dev.fermata.replication.disk.Disk;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes that are held in memory, seen on top of an ordered map. */
final class Overlay implements Disk.Reader {
  private static final byte[] DELETED = new byte[0];
  private static final int OVERHEAD_BYTES = 80;

  private final TreeMap<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);
  private Disk.Reader below;
  private long bytes;

  Overlay(Disk.Reader below) {
    this.below = below;
  }

  /** Replaces the map below, with one that must have the same contents. */
  void rebaseOn(Disk.Reader map) {
    below = map;
  }

  /** Copies this overlay and the overlays beneath it onto another map. */
  Overlay copyOnto(Disk.Reader map) {
    var copy = new Overlay(below instanceof Overlay older ? older.copyOnto(map) : map);
    copy.writes.putAll(writes);
    return copy;
  }

  void put(byte[] key, byte[] value) {
    byte[] replaced = writes.put(key, value);
    bytes += value.length + (replaced == null ? key.length + OVERHEAD_BYTES : -replaced.length);
  }

  void delete(byte[] key) {
    put(key, DELETED);
  }

  long bytes() {
    return bytes;
  }

  /**
   * Visits the writes by key, with null for a deletion. Any thread may call it once writing has
   * ended.
   */
  void forEach(BiConsumer<byte[], byte @Nullable []> visitor) {
    writes.forEach((key, value) -> visitor.accept(key, value == DELETED ? null : value));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = writes.get(key);
    if (value == null) {
      return below.get(key);
    }
    return value == DELETED ? null : value;
  }

  @Override
  public void scan(byte[] from, byte[] to, Store.Visitor visitor) {
    var merge = new Merge(writes.subMap(from, to).entrySet().iterator(), visitor);
    below.scan(from, to, merge);
    merge.visitWritesBefore(to);
  }

  /** Merges the writes, in key order, into a scan of the map below. */
  private static final class Merge implements Store.Visitor {
    private final Iterator<Map.Entry<byte[], byte[]>> writes;
    private final Store.Visitor visitor;
    private Map.@Nullable Entry<byte[], byte[]> next;
    private boolean wanted = true;

    Merge(Iterator<Map.Entry<byte[], byte[]>> writes, Store.Visitor visitor) {
      this.writes = writes;
      this.visitor = visitor;
      this.next = writes.hasNext() ? writes.next() : null;
    }

    @Override
    public boolean visit(byte[] key, byte[] value) {
      visitWritesBefore(key);
      if (wanted && next != null && Arrays.equals(next.getKey(), key)) {
        visitWrite(next);
      } else if (wanted) {
        wanted = visitor.visit(key, value);
      }
      return wanted;
    }

    void visitWritesBefore(byte[] key) {
      while (wanted && next != null && Arrays.compareUnsigned(next.getKey(), key) < 0) {
        visitWrite(next);
      }
    }

    private void visitWrite(Map.Entry<byte[], byte[]> write) {
      next = writes.hasNext() ? writes.next() : null;
      wanted = write.getValue() == DELETED || visitor.visit(write.getKey(), write.getValue());
    }
  }
}
