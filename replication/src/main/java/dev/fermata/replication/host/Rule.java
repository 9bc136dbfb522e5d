package dev.fermata.replication.host;

/**
 * What is enforced around MicroRaft. Each can be switched off in {@link Settings}, only to show
 * that a test notices. The library's bugs are described in docs/microraft-bugs.md.
 */
public enum Rule {
  /** A replica starts unproven unless the outside mark vouches for its disk. */
  DISTRUST_DISKS,
  /** A mark speaks for one machine only, so messages from a superseded incarnation are refused. */
  REFUSE_OLD_INCARNATIONS,
  /**
   * A leader's fences go to every follower that may lack them, such as a member that joins later.
   */
  FENCES_REACH_LATER_MEMBERS,
  /** An unproven candidate proves itself by winning, so its voters fence its older incarnations. */
  CANDIDATE_TAKES_AN_INCARNATION,
  /** Half of an even group may hold the removal of a voter that went on to commit with the rest. */
  EVEN_UNANIMITY_HEARS_LEAVERS,
  /**
   * A replica that leaves a token gives up its mark, or a copy of its disk would count beside it.
   */
  TOKEN_REPLACES_MARK,
  /** A token proves one start. A copy of the stopped disk has the same token. */
  TOKEN_IS_SPENT,
  /** The network may deliver a token's deposit again after the token has been spent. */
  DEPOSIT_IS_FRESH,
  /** A copy made during an admission would have the new incarnation and an unspent token. */
  NEW_INCARNATION_DROPS_TOKEN,
  /** A holder that had to be proven again may have forgotten that a token is spent. */
  OLD_HOLDER_DROPS_TOKENS,
  /** Votes count if they are a proven majority for a proven candidate, or else unanimous. */
  UNPROVEN_VOTES_NEED_UNANIMITY,
  /** Not even a unanimous vote counts if most of the voters know that they have lost data. */
  LOST_MAJORITY_WAITS,
  /** Half of an even group may have promoted a learner, committed with it, and then forgotten. */
  EVEN_UNANIMITY_HEARS_LEARNERS,
  /** To a member that slept through all of the growth, two old disks of five are a majority. */
  FIFTH_VOTER_WAITS_FOR_ALL,
  /** A replica that left and was taken back refuses the candidates that its old log would have. */
  RETURNER_REMEMBERS,
  /** An operator's word covers one loss, and ends when the group commits again. */
  VOUCH_IS_SPENT,
  /** An unproven follower is filled, but its acknowledgements commit nothing. */
  UNPROVEN_DOES_NOT_COMMIT,
  /** It may have forgotten a later term, so it cannot confirm a leader either. */
  UNPROVEN_DOES_NOT_CONFIRM,
  /** A proven majority is too few to admit a replica, whose forgotten vote may count elsewhere. */
  ADMISSION_HEARS_EVERYONE,
  /** MicroRaft grants a vote again to the same name, which may by now be a rolled-back disk. */
  VOTE_ONCE,
  /** MicroRaft's match index never goes back within a term. */
  NEW_TERM_AFTER_ROLLBACK,
  /** MicroRaft's own check counts any reply, so the unanimous election would never come. */
  LEADER_NEEDS_PROVEN_MAJORITY,
  /**
   * MicroRaft commits on half of an even group, which is unsafe while a member is being removed.
   */
  TRUE_MAJORITY_WHEN_EVEN,
  /** MicroRaft lets a replica stand, and count its own vote, though its log says it was removed. */
  ONLY_VOTERS_STAND,
  /** A learner cannot stand, so it must not block a unanimous vote by having the best log. */
  LEARNER_YIELDS,
  /**
   * MicroRaft ignores the term in a refused pre-vote, so the best log can stay at too low a term.
   */
  LEARN_TERM_FROM_PRE_VOTE,
  /** A leader whose log is full cannot append the entry of its term, and so never commits. */
  ROOM_FOR_NEW_TERMS,
  /**
   * MicroRaft looks for a follower's position one entry in each round trip, and only on its heap.
   */
  SKIP_TO_COMMIT_INDEX,
  /** MicroRaft takes a write for durable at once. Votes and acknowledgements wait until it is. */
  SYNC_BEFORE_REPLY,
  /** A leader sends an entry while writing it, but counts itself only afterwards. */
  LEADER_COUNTS_ONLY_SYNCED,
  /** The state has no log of its own, so the entries that it has not flushed must stay. */
  TRIM_ONLY_FLUSHED,
  /** The entries after a copy stay until its receiver has them, however slow the copy is. */
  KEEP_LOG_FOR_COPIES
}
