package dev.fermata.core.port;

/** Why a group has a new leader. */
public enum ElectionCause {
  /** The new leader had followed nobody since it started. */
  START,
  /** The leader ended its own term, as when a follower has lost entries, and won a later one. */
  REELECTION,
  /** The old leader passed the lead on. */
  HAND_OVER,
  /** The old leader's node did not answer pings. */
  SILENCE,
  /** The connection to the old leader's node broke. */
  DISCONNECTION,
  /** The old leader's node answered, but its replica fell silent or stepped down. */
  TIMEOUT
}
