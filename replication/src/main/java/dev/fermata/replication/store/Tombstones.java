package dev.fermata.replication.store;

import dev.fermata.replication.disk.LogEnds;
import dev.fermata.replication.schema.Candidacy;
import dev.fermata.replication.schema.LogHead;
import dev.fermata.replication.schema.LogHeadOrBuilder;

/**
 * What a replica keeps when it leaves its group: where its log ended, and its fences. If it is
 * added again, a member that missed its removal still counts it as a voter. Its empty disk would
 * then be one loss more than the group tolerates, so it votes as if it still had the old log.
 */
public final class Tombstones {
  private Tombstones() {}

  /** The head that takes the place of an erased log. */
  static LogHead after(LogHeadOrBuilder head) {
    var end = Candidacy.newBuilder().setLast(head.getLast()).setLastTerm(head.getLastTerm());
    boolean refilled = !forbid(head.getTombstone(), end.build());
    return LogHead.newBuilder()
        .setTombstone(refilled ? end.build() : head.getTombstone())
        .setFences(head.getFences())
        .build();
  }

  /** Whether a head is only a tombstone. A head that a live log wrote always has a mark. */
  static boolean isTombstone(LogHead head) {
    return head.hasTombstone() && !head.hasMark();
  }

  /** Whether the erased log would have refused this candidate. */
  public static boolean forbid(Candidacy tombstone, Candidacy candidate) {
    return LogEnds.isBehind(candidate, tombstone.getLastTerm(), tombstone.getLast());
  }
}
