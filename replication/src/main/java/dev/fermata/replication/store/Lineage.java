package dev.fermata.replication.store;

import dev.fermata.replication.schema.StateHead;

/**
 * Tells apart the states that an earlier release has left. Two releases may store different bytes
 * for one command, and the replicas of a group are upgraded at different indexes. A state's
 * <i>lineage</i> is a hash of the last index that each earlier release applied to it. A copy
 * inherits it.
 *
 * <p>Invariant: states of one lineage are equal at equal indexes, and neither a diff nor a chunk of
 * a copy passes between two lineages. A follower whose lineage is not its leader's applies the log
 * itself, and copies the leader's state. Until then it can lead like any other, so nothing waits
 * for a particular node. See journal/upgrades.md.
 */
final class Lineage {
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private Lineage() {}

  /** The lineage of a state to which only builds of this format have applied commands. */
  static long first(int format) {
    return format;
  }

  /**
   * Gives an earlier release's head the lineage that it has under a build of this format. That is
   * stored with the state's next save.
   */
  static StateHead convert(StateHead head, int format) {
    if (head.getFormat() >= format) {
      return head;
    }
    long left = head.getLineage() * HASH_MULTIPLIER + head.getApplied().getIndex();
    return head.toBuilder().setLineage(left * HASH_MULTIPLIER + format).setFormat(format).build();
  }
}
