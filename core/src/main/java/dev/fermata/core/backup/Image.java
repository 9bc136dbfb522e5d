package dev.fermata.core.backup;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.StoreEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A store as it was at one moment, to be read once and in order while the store goes on changing.
 * It keeps only the former values of keys that have changed and that it has not come to yet.
 */
final class Image {
  /** Keys before this one are a replica's own: its clock, and how far it has been restored. */
  private static final byte[] FIRST = {0x10};

  private static final byte[] END = {(byte) 0xff};
  private static final long BYTES_OF_AN_ENTRY = 96;

  private final Store store;

  /** Empty for a key that was not there. */
  private final NavigableMap<byte[], Optional<byte[]>> former =
      new TreeMap<>(Arrays::compareUnsigned);

  private byte[] unread = FIRST;
  private long bytes;

  Image(Store store) {
    this.store = store;
  }

  /** Must be called before each write. */
  void preserve(byte[] key) {
    if (Arrays.compareUnsigned(key, unread) >= 0 && !former.containsKey(key)) {
      var value = Optional.ofNullable(store.get(key));
      former.put(key, value);
      bytes += weight(key, value);
    }
  }

  /** The memory that it takes. */
  long bytes() {
    return bytes;
  }

  boolean isRead() {
    return Arrays.equals(unread, END);
  }

  /** Goes on by about this many bytes. A stretch of keys that are all newer gives no entries. */
  List<StoreEntry> next(int aboutBytes) {
    var stretch = new Stretch(aboutBytes);
    store.scan(
        unread, END, (key, value) -> stretch.addDeletedBefore(key) && stretch.add(key, value));
    if (stretch.room > 0 && stretch.addDeletedBefore(END)) {
      unread = END;
    }
    return stretch.entries;
  }

  private static long weight(byte[] key, Optional<byte[]> value) {
    return (long) BYTES_OF_AN_ENTRY + key.length + value.map(it -> it.length).orElse(0);
  }

  /** Each method says whether there is room for more. */
  private final class Stretch {
    final List<StoreEntry> entries = new ArrayList<>();
    long room;

    Stretch(long room) {
      this.room = room;
    }

    boolean addDeletedBefore(byte[] key) {
      while (room > 0 && !former.headMap(key).isEmpty()) {
        pass(former.firstKey(), Optional.empty());
      }
      return room > 0;
    }

    boolean add(byte[] key, byte[] value) {
      pass(key, Optional.of(value));
      return room > 0;
    }

    private void pass(byte[] key, Optional<byte[]> current) {
      var value = former.getOrDefault(key, current);
      if (former.remove(key) != null) {
        bytes -= weight(key, value);
      }
      value.ifPresent(
          it ->
              entries.add(
                  StoreEntry.newBuilder()
                      .setKey(ByteString.copyFrom(key))
                      .setValue(ByteString.copyFrom(it))
                      .build()));
      room -= weight(key, value);
      unread = Arrays.copyOf(key, key.length + 1);
    }
  }
}
