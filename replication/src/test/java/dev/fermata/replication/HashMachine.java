package dev.fermata.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.memory.MemoryStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * A state machine whose hash depends on every command and on what its store returns, so that a
 * fault in the log, the overlay or a copy shows as a difference between replicas.
 */
final class HashMachine implements StateMachine<BytesValue, Long> {
  private static final byte[] TOTALS = {0};
  private static final byte BOOKMARKS = 2;

  /** A later release keeps its format here. It also stores a shadow of each key that it writes. */
  private static final byte[] WRITER = {3};

  private static final byte SHADOWS = 4;

  final Log<BytesValue, Long> log;
  long leadingTerm;

  private final World world;
  private final Store store;
  private final int format;
  private long count;
  private long savedCount;
  private long hash;
  private long lastTerm;
  private long lastNumber;
  private long proposed;

  HashMachine(World world, Log<BytesValue, Long> log, Store store, int format) {
    this.format = format;
    this.world = world;
    this.log = log;
    this.store = store;
    byte[] saved = store.get(TOTALS);
    if (saved != null) {
      var totals = ByteBuffer.wrap(saved);
      count = totals.getLong();
      hash = totals.getLong();
      lastTerm = totals.getLong();
      lastNumber = totals.getLong();
    }
    savedCount = count;
    if (format == Formats.NEWEST && world.mixesReleases && store.get(WRITER) != null) {
      world.fail("an earlier release opened the state of a later one");
    }
  }

  /** Stands for the machine that a replica does not build on a later release's state. */
  static HashMachine absent(World world, Log<BytesValue, Long> log) {
    return new HashMachine(world, log, new MemoryStore(), Formats.NEWEST);
  }

  /** A hash of what only a later release stores. */
  long shadows() {
    long[] sum = {0};
    store.scan(
        new byte[] {SHADOWS},
        new byte[] {SHADOWS + 1},
        (key, _) -> {
          sum[0] = 31 * sum[0] + Arrays.hashCode(key);
          return true;
        });
    return sum[0];
  }

  /**
   * How many commands the replica's state includes. Diffs may have taken it past this state
   * machine.
   */
  long count() {
    byte[] saved = store.get(TOTALS);
    if (saved == null || !savesAlike()) {
      return count;
    }
    var totals = ByteBuffer.wrap(saved);
    long stored = totals.getLong();
    world.onApplied(stored, totals.getLong());
    store.scan(
        bookmark(0),
        bookmark(Long.MAX_VALUE),
        (key, _) -> {
          if (!Arrays.equals(key, bookmark(stored))) {
            world.fail("a diff was taken on the wrong base");
          }
          return true;
        });
    return Math.max(count, stored);
  }

  /** A key that each save replaces. A diff written on the wrong base leaves an old one behind. */
  private static byte[] bookmark(long count) {
    return ByteBuffer.allocate(9).put(BOOKMARKS).putLong(count).array();
  }

  /** Proposes to store this many bytes under a key, or with none to delete it. */
  void write(int key, int bytes) {
    write(key, bytes, world::onAcked);
  }

  void write(int key, int bytes, Consumer<Long> acked) {
    var command = ByteBuffer.allocate(20 + bytes).putLong(leadingTerm);
    // The later release has changed the command.
    command.putLong(format > Formats.NEWEST ? - ++proposed : ++proposed);
    log.propose(BytesValue.of(ByteString.copyFrom(command.putInt(key).array())), acked);
  }

  void read() {
    long floor = world.highestSeen;
    log.confirm(() -> world.onRead(floor, count));
  }

  /** Reads a key outside the log, as a leader does for a client. Says whether that worked. */
  boolean lookUp(int key) {
    try {
      var _ = store.get(key(key));
      return true;
    } catch (DamagedStoreException _) {
      return false;
    }
  }

  @Override
  public Long apply(BytesValue command) {
    byte[] value = command.getValue().toByteArray();
    var fields = ByteBuffer.wrap(value);
    long term = fields.getLong();
    long number = fields.getLong();
    int key = fields.getInt();
    if (format > Formats.NEWEST) {
      number = Math.abs(number);
      store.put(WRITER, new byte[] {(byte) format});
      store.put(new byte[] {SHADOWS, (byte) key, (byte) (count % 251)}, WRITER);
    } else if (number < 0) {
      world.fail("an earlier release applied the command of a later one");
    }
    if (term < lastTerm || number != (term == lastTerm ? lastNumber + 1 : 1)) {
      world.fail("a term's proposals are not a prefix");
    }
    lastTerm = term;
    lastNumber = number;
    hash = 31 * hash + Arrays.hashCode(value) + Arrays.hashCode(store.get(key(key)));
    store.scan(key(key - 2), key(key + 3), this::digest);
    if (fields.hasRemaining()) {
      store.put(key(key), value);
    } else {
      store.delete(key(key));
    }
    world.count("applied");
    world.onApplied(++count, hash);
    return count;
  }

  private boolean digest(byte[] key, byte[] value) {
    hash = 31 * hash + Arrays.hashCode(key) + Arrays.hashCode(value);
    return hash % 7 != 0;
  }

  static byte[] key(int key) {
    return ByteBuffer.allocate(5).put((byte) 1).putInt(key + 2).array();
  }

  @Override
  public void save() {
    var totals = ByteBuffer.allocate(32).putLong(count).putLong(hash);
    store.put(TOTALS, totals.putLong(lastTerm).putLong(lastNumber).array());
    if (savesAlike()) {
      store.delete(bookmark(savedCount));
      store.put(bookmark(count), TOTALS);
      savedCount = count;
    }
  }

  @Override
  public boolean savesAlike() {
    return world.savesAlike;
  }

  @Override
  public void lead(long term) {
    if (leadingTerm != 0) {
      world.fail("lead without follow");
    }
    leadingTerm = term;
    proposed = 0;
    world.onLead(term, format);
  }

  @Override
  public void follow() {
    if (leadingTerm == 0) {
      world.fail("follow without lead");
    }
    leadingTerm = 0;
  }
}
