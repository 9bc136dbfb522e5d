package dev.fermata.replication;

import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Store;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.schema.Append;
import java.util.function.Predicate;

/**
 * Keeps a state that arrives through the log, as a new shard's does, from filling the disk. Until
 * the state is whole, the replica tells its leader how much room it has, so that the sender can
 * stop. What the others have committed without it, it takes only as far as there is room.
 */
final class Filling {
  private final Host host;
  private final int group;
  private Predicate<Store> isWhole = _ -> true;
  private boolean over = true;
  private boolean lacksRoom;

  Filling(Host host, int group) {
    this.host = host;
    this.group = group;
  }

  /** Once the test has passed, it is not asked again. */
  void goOnUntil(Predicate<Store> test) {
    isWhole = test;
    over = false;
  }

  boolean isOver() {
    return over;
  }

  /** How large the group's state may become on this disk. */
  long roomBytes() {
    return Math.min(host.disk.spareBytes(), Long.MAX_VALUE / 2) + host.disk.stateBytes(group);
  }

  /**
   * Whether to drop an append, which the leader will send again.
   *
   * @param unwrittenBytes the size of the entries that the state has yet to take from the log
   */
  boolean refuses(Append append, Store state, long unwrittenBytes) {
    if (over) {
      return false;
    }
    try {
      over = isWhole.test(state);
    } catch (DamagedStoreException _) {
      return false; // Its repair is a copy, which minds the room itself.
    }
    // The entries are written twice: to the log, and to the state.
    lacksRoom =
        !over
            && append.getPriorIndex() < append.getCommit()
            && host.disk.spareBytes() < unwrittenBytes + 2L * append.getSerializedSize();
    return lacksRoom;
  }

  boolean lacksRoom() {
    return lacksRoom;
  }

  void onCopyInstalled() {
    lacksRoom = false;
  }
}
