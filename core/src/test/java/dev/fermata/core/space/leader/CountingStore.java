package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Store;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store that counts its work and, like RocksDB before a compaction, steps over deleted keys. */
public final class CountingStore implements Store {
  private static final byte[] TOMBSTONE = new byte[0];

  private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  private final byte firstTable;
  private final byte lastTable;
  private int scans;
  long gets;
  long writes;
  long steps;

  /** A store for the tables of the space. */
  public CountingStore() {
    this(0x10, 0x3f);
  }

  /** Fails on a write to any table outside this range. */
  public CountingStore(int firstTable, int lastTable) {
    this.firstTable = (byte) firstTable;
    this.lastTable = (byte) lastTable;
  }

  CountingStore copy() {
    var copy = new CountingStore(firstTable, lastTable);
    copy.entries.putAll(entries);
    return copy;
  }

  public long work() {
    return gets + writes + steps;
  }

  int largestValueBytes() {
    return entries.values().stream().mapToInt(value -> value.length).max().orElse(0);
  }

  long size() {
    return entries.values().stream().filter(value -> value != TOMBSTONE).count();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    gets++;
    var value = entries.get(key);
    return value == TOMBSTONE ? null : value;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    assertThat(scans).as("scans open during a write").isZero();
    assertThat(key[0]).isBetween(firstTable, lastTable);
    writes++;
    entries.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    put(key, TOMBSTONE);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    scans++;
    for (var entry : entries.subMap(from, to).entrySet()) {
      steps++;
      if (entry.getValue() != TOMBSTONE && !visitor.visit(entry.getKey(), entry.getValue())) {
        break;
      }
    }
    scans--;
  }
}
