package dev.fermata.replication.store;

import dev.fermata.replication.schema.StateHead;

/**
 * Tells apart the states that an earlier release has left. Two releases may store different bytes
 * for one command, and the replicas of a group may have got to different indexes before the
 * upgrade. A state's <i>lineage</i> is the last index that an earlier release applied to it. A copy
 * inherits it.
 *
 * <p>Invariant: states of one lineage are equal at equal indexes, and neither a diff nor a chunk of
 * a copy passes between two lineages. A follower whose lineage is not its leader's applies the log
 * itself, and copies the leader's state. Until then it can lead like any other, so nothing waits
 * for a particular node. See journal/upgrades.md.
 */
final class Lineage {
  private Lineage() {}

  /** Gives an earlier release's head its lineage. It is stored with the state's next save. */
  static StateHead convert(StateHead head) {
    return head.getLineage() != 0
        ? head
        : head.toBuilder().setLineage(head.getApplied().getIndex()).build();
  }
}
