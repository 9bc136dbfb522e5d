package dev.fermata.replication.disk;

import dev.fermata.core.port.Store;
import dev.fermata.replication.schema.Mark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's access to its node's storage. The storage is two ordered maps, each shared by
 * all Raft groups: the log, and the state of their state machines. Each group also has a {@link
 * #mark}.
 *
 * <p>A <i>generation</i> is one copy of a group's state. A replica that copies a peer's state
 * writes it as a new generation. The group's <i>head</i> is the record that names the generation in
 * use.
 *
 * <p>Each list of changes is applied atomically, and after the lists given before it. Callbacks run
 * on the loop, in order. A write that fails never calls back: it stops the process.
 *
 * <p>Damaged bytes are never returned, and do not stop the process. The state's keys start with a
 * group and a generation, and damage stays within one such generation: see {@link #stateDamage}. A
 * list of changes to the state concerns one group. In the log a damaged record reads as missing:
 * see {@link #takeLogLoss}.
 */
public interface Disk {
  /**
   * What was found wrong with one generation of a group's state.
   *
   * @param writesLost whether the generation is unusable: writes to it call back but are dropped,
   *     and all reads of it fail
   */
  record Damage(String description, boolean writesLost) {}

  /** A read of the state met damaged bytes, or a view's generation has been deleted. */
  final class UnreadableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnreadableException(String description) {
      super(description);
    }
  }

  /** Reads a map, from any thread. Keys compare as unsigned bytes. */
  interface Reader {
    byte @Nullable [] get(byte[] key);

    /** Visits the entries from {@code from} up to but without {@code to}, in order. */
    void scan(byte[] from, byte[] to, Store.Visitor visitor);
  }

  /** A map as it was at one moment. */
  interface View extends Reader {
    void close();
  }

  Reader log();

  /**
   * Whether records of the log were found missing when the process started. Their keys are unknown,
   * so a read of any key may return an outdated value.
   */
  boolean logHasGap();

  /**
   * Whether those records came after the last head of this group's log, and may have replaced it.
   */
  default boolean headPrecedesGap(int group) {
    return false;
  }

  /** Changes the log, and calls back once that would survive a power cut. */
  void syncLog(List<Change> changes, Runnable durable);

  Reader state();

  /** A snapshot of the group's head and of the generation that the head names. */
  View freezeState(int group);

  /** Changes the state, and calls back once that can be read. A crash may still undo it. */
  void writeState(List<Change> changes, Runnable readable);

  /**
   * Has a group's present generations set aside for an operator when they are next deleted, because
   * no other replica is known to have what they hold.
   *
   * @param except a generation that is deleted as usual, or 0
   */
  default void keepStates(int group, long except) {}

  /** Sets a copy of a group's log entries aside for an operator, for the same reason. It blocks. */
  default void keepLog(int group) {}

  /**
   * Stops the background work on a group's damaged generations, which will be replaced. That work
   * could meet the damage, and make them lose writes. It blocks.
   */
  default void stopCompacting(int group) {}

  /**
   * Tries to make a generation that loses writes take them again, without background work. It goes
   * back to an earlier write, as in a crash, and stays damaged. No write to it may be under way.
   * This is done at most once for a generation, so a late call cannot hide a later loss. It blocks.
   */
  void restoreWrites(int group, long generation);

  /** Calls back once all of a group's state that was readable at this call is durable. */
  void flushState(int group, Runnable durable);

  /**
   * How many bytes of a group's log are worth keeping for a replica that is copying the state, and
   * will need the entries after that copy. A larger state takes longer to copy, so the number grows
   * with the state, as long as the disk has room.
   */
  long roomForLog(int group);

  /** How much of the disk a group's state takes, in all its generations. */
  long stateBytes(int group);

  /** How much more may be written before the disk is too full for comfort. It may be negative. */
  long spareBytes();

  /** The budget that all groups on this disk share. It may be a moment old, and is cheap to ask. */
  LogBudget logBudget();

  /** Reserves room for a copy of a group's state. See {@link RoomForCopies#reserve}. */
  RoomForCopies.@Nullable Reservation reserveRoomForCopy(int group, boolean alone);

  /** Releases a reservation once the changes to the state that were given so far are made. */
  void release(RoomForCopies.Reservation reservation);

  /** The damage that a read, a write or the background scrub has found, if any. Cheap to call. */
  @Nullable Damage stateDamage(int group, long generation);

  /** Whether records of this group's log were lost to damage since the last call. Cheap. */
  boolean takeLogLoss(int group);

  /**
   * A group's mark, which names its last durable log write. The mark is kept outside the data
   * folder, until the machine reboots. If the folder is replaced by an older copy, its log then
   * ends before the mark.
   */
  @Nullable Mark mark(int group);

  void mark(int group, Mark mark);
}
