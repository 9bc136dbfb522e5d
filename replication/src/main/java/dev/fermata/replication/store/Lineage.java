package dev.fermata.replication.store;

import dev.fermata.replication.schema.StateHead;

/**
 * Tells apart the states that an earlier release has left. Two releases may store different bytes
 * for one command, and the replicas of a group may have got to different indexes before the
 * upgrade. A state's <i>lineage</i> is a hash of the last index that each earlier release applied
 * to it. A copy inherits it.
 *
 * <p>Invariant: states of one lineage are equal at equal indexes, and neither a diff nor a chunk of
 * a copy passes between two lineages. A follower whose lineage is not its leader's applies the log
 * itself, and copies the leader's state. Until then it can lead like any other, so nothing waits
 * for a particular node. See journal/upgrades.md.
 */
public final class Lineage {
  /** The oldest format that this build speaks. It rises with each upgrade that stops all nodes. */
  public static final int FORMAT = 11;

  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private Lineage() {}

  /** Begins a head that this build writes. */
  static StateHead.Builder head(long lineage) {
    return StateHead.newBuilder().setLineage(lineage).setFormat(FORMAT);
  }

  /** Gives an earlier release's head its lineage. It is stored with the state's next save. */
  static StateHead convert(StateHead head) {
    if (head.getFormat() >= FORMAT) {
      return head;
    }
    long lineage = head.getLineage() * HASH_MULTIPLIER + head.getApplied().getIndex();
    return head.toBuilder().setLineage(lineage).setFormat(FORMAT).build();
  }
}
