package dev.fermata.core.space;

import dev.fermata.core.schema.Contender;

/**
 * The rule by which a shard and a worker agree whether a failed attempt leaves its turn in force.
 */
public final class KeptTurns {
  private static final int CONFLICTS_FOR_KEEPING = 4;

  private KeptTurns() {}

  /**
   * One that keeps failing keeps its turn on a shard while it waits for one on the shard that
   * refused it. Its worker must then give that turn up if the workflow makes no further attempt.
   */
  public static boolean outlastAFailureOf(Contender contender) {
    return contender.getConflicts() >= CONFLICTS_FOR_KEEPING;
  }
}
