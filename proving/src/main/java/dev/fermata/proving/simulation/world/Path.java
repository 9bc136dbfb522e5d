package dev.fermata.proving.simulation.world;

/**
 * Something that a run may come to. Runs count these, to show that the rare ones were reached, and
 * faults lie in wait for them.
 */
public enum Path {
  ELECTION,
  ATTEMPT,
  HOLD,
  DECISION,
  SETTLEMENT,
  INTENT,
  ANSWER,
  STALE_PREPARE,
  BUSY_PREPARE,
  PREPARE_AFTER_SETTLEMENT,
  UNREACHABLE_SHARD,
  INQUIRY,
  TURN,
  FENCED_APPEND,
  CHECKPOINT,
  RESUME,
  REWIND,
  BLOCKED_TAKE,
  TIMEOUT,
  RECLAIMED_CALL,
  REPEATED_CALL,
  UNSENT_CALL,
  RETRY,
  RESENT_BY_OPERATOR,
  LATE_REPLY,
  CANCEL,
  CANCEL_TOO_LATE,
  CHILD,
  PURGE,
  OVERLOAD,
  REFUSED_READ,
  NEXT_PAGE,
  DETOUR,
  STATE_COPY,
  MOVE,
  LOST_MAJORITY,
  DISK_RECOVERED,
  NODE_DRAINED,
  NODE_REPLACED,
  VOUCH
}
