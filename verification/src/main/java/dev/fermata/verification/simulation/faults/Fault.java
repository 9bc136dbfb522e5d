package dev.fermata.verification.simulation.faults;

/** Every kind of fault that the simulation injects. */
public enum Fault {
  CRASH,
  POWER_CUT,
  /** Every machine loses its power at the same instant. */
  BLACKOUT,
  /** A majority of some group crashes. */
  OUTAGE,
  /** It hands over its leads, stops and starts again. */
  RESTART,
  PAUSE,
  /** One lane of the process stands still. */
  STALL,
  /** The process runs for a fifth of the time. */
  THROTTLE,
  OVERLOAD,
  CLOCK_JUMP,
  ISOLATION,
  SPLIT,
  ONE_WAY,
  /** Some links are cut, so that nodes disagree about which nodes are up. */
  PARTIAL,
  /** One link breaks, in one direction or both, and never heals. */
  BROKEN_LINK,
  /** A leader is cut off from its followers, but from nobody else. */
  LEADER_CUT_OFF,
  /** A leader is frozen until it has been replaced, and then wakes cut off from its followers. */
  STALE_LEADER,
  LOSS,
  /** All that one node sends arrives late, but in order. */
  DELAY,
  DUPLICATION,
  REORDERING,
  RESET,
  SLOW_DISK,
  /** No write ends, while the node goes on answering. */
  HUNG_DISK,
  FAILED_SYNC,
  WIPE,
  ROLLBACK,
  CORRUPTION,
  /** Values of one replica's state become unreadable, and nothing shows it until later. */
  STATE_ROT,
  /** Records of a running node's log are lost. */
  LOG_ROT,
  /** One follower lags, the others lose their disks, and then the leader is cut off. */
  TRAP,
  /** A node moves to a new machine, or back to one that it had left with its marks. */
  RELOCATION,
  /** A node runs on two machines, which then divide the other nodes between them. */
  TWIN,
  /** One node is down, and another stops cleanly and returns in a new container. */
  NEW_CONTAINER,
  /** The same, but a copy of the stopped disk is also started, on another machine. */
  STOPPED_TWIN,
  /** One node stays away until it is dropped, and then another loses its power. */
  ABSENCE,
  /** Several nodes stop cleanly, at once or in turn, and some return after a reboot. */
  EVICTIONS,
  /** A node's current disk goes to another machine, often one that has its earlier marks. */
  VOLUME_MOVE,
  /** Evictions, while the token store is slow and fails some requests or all. */
  TOKEN_STORE,
  ADDITION,
  DRAIN,
  /** A machine is lost for good, and a new one is added. */
  REPLACEMENT
}
