package dev.fermata.replication.memory;

import dev.fermata.core.port.Store;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Disk;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An ordered map of bytes. */
final class MemoryMap implements Disk.View {
  /** A sentinel, compared by identity, for a value whose block fails its checksum. */
  private static final byte[] ROTTEN = {};

  private final TreeMap<byte[], byte[]> entries;

  MemoryMap() {
    entries = new TreeMap<>(Arrays::compareUnsigned);
  }

  private MemoryMap(MemoryMap original) {
    entries = new TreeMap<>(original.entries);
  }

  MemoryMap copy() {
    return new MemoryMap(this);
  }

  int size() {
    return entries.size();
  }

  long bytes(byte[] from, byte[] to) {
    return entries.subMap(from, to).values().stream().mapToLong(value -> value.length).sum();
  }

  void apply(List<Change> changes) {
    for (Change change : changes) {
      switch (change) {
        case Change.Put(var key, var value) -> entries.put(key, value.toArray());
        case Change.Delete(var key) -> entries.remove(key);
        case Change.DeleteRange(var from, var to) -> entries.subMap(from, to).clear();
      }
    }
  }

  /** Makes a range of keys what it is in another map. */
  void revertTo(MemoryMap other, byte[] from, byte[] to) {
    entries.subMap(from, to).clear();
    entries.putAll(other.entries.subMap(from, to));
  }

  /** Flips one bit of one value. */
  void corrupt(RandomGenerator random) {
    if (!entries.isEmpty()) {
      var victim = List.copyOf(entries.entrySet()).get(random.nextInt(entries.size()));
      byte[] damaged = victim.getValue().clone();
      damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      entries.put(victim.getKey(), damaged);
    }
  }

  List<byte[]> keys() {
    return List.copyOf(entries.keySet());
  }

  /** Makes a value unreadable, if the key is there. */
  void rot(byte[] key) {
    entries.replace(key, ROTTEN);
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isRotten(byte[] key) {
    return entries.get(key) == ROTTEN;
  }

  @SuppressWarnings("ReferenceEquality")
  private static byte[] checked(byte[] value) {
    if (value == ROTTEN) {
      throw new Disk.UnreadableException("a block fails its checksum");
    }
    return value;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = entries.get(key);
    return value == null ? null : checked(value);
  }

  @Override
  public void scan(byte[] from, byte[] to, Store.Visitor visitor) {
    for (var entry : entries.subMap(from, to).entrySet()) {
      if (!visitor.visit(entry.getKey(), checked(entry.getValue()))) {
        return;
      }
    }
  }

  @Override
  public void close() {}
}
