package dev.fermata.replication.store;

import dev.fermata.replication.schema.LogHead;
import dev.fermata.replication.schema.Mark;

/** Compares a disk's last write with the last one that its machine has marked. */
final class MarkOrder {
  /** Lower serials began anew with each start, and so have no order. */
  private static final long FIRST_ORDERED = 1L << Integer.SIZE;

  private MarkOrder() {}

  /** The term puts a disk that was refilled from nothing after those that it replaces. */
  static long nextSerial(long serial, int term) {
    return Math.max(serial + 1, Math.max(1, term) * FIRST_ORDERED);
  }

  /** Whether the disk has the marked write, and so all that this machine has acknowledged. */
  static boolean holds(LogHead head, Mark mark) {
    return head.getInherited().equals(mark)
        || (head.getMark().getStart() == mark.getStart()
            && head.getMark().getSerial() >= mark.getSerial());
  }

  /**
   * Whether the disk may have gone on from the marked write on another machine. That proves
   * nothing, since an old copy may have gone on too.
   */
  static boolean mayFollow(LogHead head, Mark mark) {
    long serial = head.getMark().getSerial();
    return serial >= FIRST_ORDERED && serial > mark.getSerial();
  }
}
