package dev.fermata.core.control;

/**
 * Whether the cluster as a whole is behind. Its nodes then differ by their backlogs more than by
 * their health, and a lead that moves takes its backlog along.
 */
enum Strain {
  NONE,

  /** The median node of those that lead has lanes that lag. */
  OVERLOADED,

  /** Most nodes have just been restarted. */
  RECOVERING
}
