package dev.fermata.core.shard;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Store;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;

/**
 * Shard time, which is what deadlines are in. Each command carries it. A new leader goes on from
 * the last command's time plus what its own monotonic clock has counted since it heard of that
 * command, which is never more than has really passed. So no jump of a wall clock and no failover
 * makes a timer early, and the time for which all replicas were down makes it late.
 */
final class ShardClock {
  private static final byte[] KEY = {0x01};

  private final Store store;
  private final Loop loop;
  private long applied;

  ShardClock(Store store, Loop loop) {
    this.store = store;
    this.loop = loop;
    var stored = store.get(KEY);
    advanceTo(stored == null ? 0 : ByteBuffer.wrap(stored).getLong());
  }

  /** Takes the time of a command that is being applied. */
  long advanceTo(long time) {
    applied = Math.max(applied, time);
    return applied;
  }

  long applied() {
    return applied;
  }

  /** The clock that a leader who starts now stamps its commands with. */
  LongSupplier lead(long millisSinceLastCommand) {
    long offset = applied + millisSinceLastCommand - loop.millis();
    return () -> loop.millis() + offset;
  }

  void save() {
    store.put(KEY, ByteBuffer.allocate(Long.BYTES).putLong(applied).array());
  }
}
