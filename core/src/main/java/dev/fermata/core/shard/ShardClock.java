package dev.fermata.core.shard;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Store;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;

/**
 * Shard time, in which all deadlines are expressed. Each command carries a timestamp. A new leader
 * continues from the last command's time, plus what its own monotonic clock has counted since it
 * received that command.
 *
 * <p>Invariant: shard time never advances faster than real time. So neither a jump of a wall clock
 * nor a failover makes a timer early. Timers are late by the time for which all replicas were down.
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

  /** For a shard whose whole state is being replaced, perhaps by an earlier one. */
  void reset() {
    applied = 0;
  }

  long applied() {
    return applied;
  }

  /** Returns the clock with which a leader that starts now stamps its commands. */
  LongSupplier lead(long millisSinceLastCommand) {
    long offset = applied + millisSinceLastCommand - loop.millis();
    return () -> loop.millis() + offset;
  }

  void save() {
    store.put(KEY, ByteBuffer.allocate(Long.BYTES).putLong(applied).array());
  }
}
