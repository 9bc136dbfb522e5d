package dev.fermata.replication.host;

/** What replicas count for operators. Each is also logged where it happens. */
public enum ReplicaEvent {
  /** This leader has added, promoted or removed a member of its group. */
  MEMBERS_CHANGED,
  /** A leader has raised its group to the format of this release. */
  FORMAT_RAISED,
  /** This replica has received the first chunk of another's state. */
  COPY_STARTED,
  /** This replica has received all of that state, and installs it. */
  COPY_FINISHED,
  /** This replica has given up a copy that had started: it stalled, or is no longer needed. */
  COPY_ABANDONED,
  /** This leader has admitted a replica under a new incarnation. */
  ADMITTED,
  /** A message came from an incarnation that has been superseded. */
  OLD_INCARNATION_REFUSED,
  /** This replica has learned that a later incarnation of its node exists. */
  SUPERSEDED,
  /** This replica has been proven by the token of its clean stop. */
  TOKEN_REDEEMED,
  /**
   * This leader has named the bare majority of voters that is left, since the others stayed away.
   */
  SURVIVORS_NAMED
}
