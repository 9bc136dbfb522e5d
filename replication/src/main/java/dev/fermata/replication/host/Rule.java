package dev.fermata.replication.host;

/**
 * The rules that the guard enforces around MicroRaft. Each can be switched off in {@link Settings},
 * only to show that a test notices. MicroRaft's bugs are described in journal/microraft-bugs.md.
 */
public enum Rule {
  /** A replica starts unproven unless the mark outside its data folder matches its disk. */
  DISTRUST_DISKS,
  /** Messages from a superseded incarnation are refused, since a mark covers only one machine. */
  REFUSE_OLD_INCARNATIONS,
  /**
   * A leader's fences go to every follower that may lack them, such as a member that joins later.
   */
  FENCES_REACH_LATER_MEMBERS,
  /**
   * An unproven candidate takes a new incarnation, which its voters fence, since winning proves it.
   */
  CANDIDATE_TAKES_AN_INCARNATION,
  /**
   * A unanimous vote of an even group includes voters whose removal is uncommitted. Half of the
   * group may hold the removal, while the removed voter went on to commit with the rest.
   */
  EVEN_UNANIMITY_HEARS_LEAVERS,
  /** A replica that leaves a token gives up its mark, or a copy of its disk would count as well. */
  TOKEN_REPLACES_MARK,
  /**
   * A token counts on another machine only once its write is marked. Until then the old mark would
   * still prove a copy from before the stop.
   */
  TOKEN_MOVES_ONLY_AFTER_ITS_MARK,
  /** A token proves only one start, since a copy of the stopped disk has the same token. */
  TOKEN_IS_SPENT,
  /**
   * A new incarnation drops the token, or a disk copy made during the admission would have both.
   */
  NEW_INCARNATION_DROPS_TOKEN,
  /** A proxy refuses the candidates that the stopped replica's log would refuse. */
  PROXY_COMPARES_LOGS,
  /** A proxy ends with its incarnation, since its node may be admitted behind the store's back. */
  PROXY_IS_FENCED,
  /** A replica gets with its token the term and the fences that its proxy has promised. */
  REDEEMER_FOLLOWS_THE_STORE,
  /**
   * One survivor and two absentees elect nobody, since the other two may have replaced that one.
   */
  ABSENTEES_NEED_TWO_SURVIVORS,
  /**
   * No proxy stands in for one of two survivors until their naming is void. The other could lose
   * its disk, and the two would then be unanimous for a term that has had a leader.
   */
  TWO_SURVIVORS_STORE_EACH_TERM,
  /** Votes count if they include enough proven witnesses, or else are unanimous. */
  UNPROVEN_VOTES_NEED_UNANIMITY,
  /** Not even a unanimous vote counts if most of the voters know that they have lost data. */
  LOST_MAJORITY_WAITS,
  /**
   * A unanimous vote of an even group includes the learners. Half of the group may have promoted a
   * learner, committed with it, and then lost that data.
   */
  EVEN_UNANIMITY_HEARS_LEARNERS,
  /**
   * A fifth voter is added only once all know of the fourth. To a member that still counts three
   * voters, two old disks would be a majority.
   */
  FIFTH_VOTER_WAITS_FOR_ALL,
  /**
   * A replica that left and was added again refuses the candidates that its old log would refuse.
   */
  RETURNER_REMEMBERS,
  /** Old disks of members that have left are not unanimous among themselves. */
  UNANIMITY_ASKS_FOR_THE_LAST_MOVE,
  /** Nor are they a proven majority, by tokens that were never spent or by old machines' marks. */
  PROOF_ASKS_FOR_THE_LAST_MOVE,
  /** Nor does the proxy of such a token help one of them to lead. */
  PROXY_ASKS_FOR_THE_LAST_MOVE,
  /** An operator's trust in a disk covers one loss, and ends when the group commits again. */
  TRUST_IS_SPENT,
  /** An unproven follower receives the log, but its acknowledgements commit nothing. */
  UNPROVEN_DOES_NOT_COMMIT,
  /** An unproven follower cannot confirm a leader, since it may have forgotten a later term. */
  UNPROVEN_DOES_NOT_CONFIRM,
  /** A majority of proven voters stores each fence, so that every quorum has one that knows it. */
  ADMISSION_NEEDS_PROVEN_MAJORITY,

  /**
   * A candidate discards a vote once a later one shows that its incarnation is fenced, since the
   * candidate may have missed that admission.
   */
  FENCED_VOTES_ARE_DISCARDED,
  /**
   * Fences travel with each change of members and each copy. An old machine could otherwise learn
   * of a group so small that it has a majority with one voter that missed its fence.
   */
  CHANGES_CARRY_FENCES,
  /**
   * A vote is repeated only to the same start of a candidate. MicroRaft repeats it to the same
   * name, which may by now be a rolled-back disk.
   */
  VOTE_ONCE,
  /**
   * A leader steps down if a follower has lost entries, since MicroRaft never lowers a match index.
   */
  NEW_TERM_AFTER_ROLLBACK,
  /**
   * A leader steps down without a proven majority. MicroRaft's own check counts any reply, so the
   * unanimous election would never happen.
   */
  LEADER_NEEDS_PROVEN_MAJORITY,
  /**
   * An even group commits only on a true majority. MicroRaft commits on half, which is unsafe while
   * a member is being removed.
   */
  TRUE_MAJORITY_WHEN_EVEN,
  /** Only voters campaign. MicroRaft lets a removed replica campaign and count its own vote. */
  ONLY_VOTERS_STAND,
  /**
   * A learner with the best log still grants its vote. It cannot campaign, and would otherwise
   * block a unanimous vote.
   */
  LEARNER_YIELDS,
  /**
   * A replica adopts the term of a refused pre-vote. MicroRaft ignores it, so the replica with the
   * best log could stay at too low a term.
   */
  LEARN_TERM_FROM_PRE_VOTE,
  /**
   * An engine is replaced before its log is full, or a leader could not append its term's first
   * entry.
   */
  ROOM_FOR_NEW_TERMS,
  /**
   * A leader skips to a follower's commit index. MicroRaft searches back one entry in each round
   * trip, and only among the entries on its heap.
   */
  SKIP_TO_COMMIT_INDEX,
  /**
   * Votes and acknowledgements wait for the sync. MicroRaft assumes that a write is durable at
   * once.
   */
  SYNC_BEFORE_REPLY,
  /** A leader sends an entry while writing it, but counts itself only afterwards. */
  LEADER_COUNTS_ONLY_SYNCED,
  /** Entries are trimmed only once the state is flushed, since the state has no write-ahead log. */
  TRIM_ONLY_FLUSHED,
  /** The entries after a copy stay until its receiver has them, however slow the copy is. */
  KEEP_LOG_FOR_COPIES
}
