package dev.fermata.core.port;

/** Changes that a node counts for operators. Each is also logged where it happens. */
public enum NodeEvent {
  /** The view lists a new node. */
  MEMBER_JOINED,
  /** The view no longer lists a node. */
  MEMBER_REMOVED,
  /** The view says that a node has stopped sending heartbeats. */
  MEMBER_DOWN,
  /** The view says that a node sends heartbeats again. */
  MEMBER_UP,
  /** A lane has begun to reach a node through a third one, or through another third one. */
  RELAY_STARTED,
  /** A lane reaches that node directly again. */
  RELAY_ENDED,
  /** A lane has refused work, after a second or more without a refusal. */
  OVERLOAD_STARTED,
  /** That lane has refused nothing for a second. */
  OVERLOAD_ENDED
}
