package dev.fermata.replication;

import dev.fermata.replication.disk.RoomForCopies.Reservation;
import dev.fermata.replication.host.Host;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one replica may begin a copy, so that copies never fill its disk. The copy's size is
 * only estimated, so one that runs out of room is abandoned, and tried again later and alone.
 */
final class CopyAdmission {
  private static final Logger LOG = LoggerFactory.getLogger(CopyAdmission.class);

  enum Verdict {
    BEGIN,
    WAIT,
    DELETE_THE_OLD_STATE
  }

  private final Host host;
  private final int group;
  private @Nullable Reservation reservation;
  private boolean ranOutOfRoom;
  private long retryAt;

  CopyAdmission(Host host, int group) {
    this.host = host;
    this.group = group;
  }

  /**
   * After {@code BEGIN} the copy has a slot in the loop's budget, and room until {@link #release}.
   */
  Verdict ask(boolean oldStateIsExpendable) {
    boolean pauses = host.now() < retryAt;
    if (reservation != null || (pauses && !oldStateIsExpendable)) {
      return Verdict.WAIT;
    }
    Reservation room = host.disk.reserveRoomForCopy(group, ranOutOfRoom);
    if (room == null) {
      return Verdict.WAIT;
    }
    if (!room.fits && oldStateIsExpendable) {
      room.release();
      retryAt = 0;
      return Verdict.DELETE_THE_OLD_STATE;
    }
    if (!host.copies.tryStartReceiving()) {
      room.release();
      return Verdict.WAIT;
    }
    reservation = room;
    return Verdict.BEGIN;
  }

  /** Whether the copy that is under way must be abandoned. */
  boolean runsOutOfRoom() {
    if (host.disk.spareBytes() >= 0) {
      return false;
    }
    if (!ranOutOfRoom) {
      LOG.warn("Group {}: this disk has no room for a copy of the state", group);
    }
    ranOutOfRoom = true;
    retryAt = host.now() + host.timings.raft().minCopyTimeoutMillis;
    return true;
  }

  boolean lacksRoom() {
    return ranOutOfRoom;
  }

  void onCopyInstalled() {
    ranOutOfRoom = false;
    release();
  }

  /** Call it after asking for the deletion of the copy, or of the state that it has replaced. */
  void release() {
    if (reservation != null) {
      host.disk.release(reservation);
      reservation = null;
    }
  }
}
