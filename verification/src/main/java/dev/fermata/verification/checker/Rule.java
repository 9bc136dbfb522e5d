package dev.fermata.verification.checker;

/** The rules against which a history is checked. */
public enum Rule {
  /** Each id has exactly one outcome, or none and no trace if it was refused. */
  ONE_OUTCOME,
  /** Commits, reads and aborts agree with a sequential space, taken in order of position. */
  SERIAL_ORDER,
  /** What begins after an ack or a read has ended is not ordered before it. */
  REAL_TIME,
  /** A page of the change feed has exactly the changes between its positions, in their order. */
  CHANGE_FEED,
  /** A once call is never seen twice. */
  SENT_ONCE,
  /**
   * A keyed call is repeated only after a loss or a failed attempt that its policy retries, always
   * unchanged, and never once it was recorded.
   */
  FETCHED_ONCE,
  /** No pulled call has two leases at once. */
  ONE_LEASE,
  /**
   * Unless an operator has waived them, all of a workflow's deeds are those of one run, and the run
   * that commits has made them all, in an order that really happened.
   */
  ONE_RUN,
  /**
   * The run that commits has taken a prefix of its messages, each once, as their senders were told.
   */
  MESSAGES,
  /** A timer lasts its whole length after all that led to it, however often it was rewound. */
  NEVER_EARLY,
  /** No retry comes sooner than {@code Retry-After} allows. */
  RETRY_AFTER,
  /** Each call that a commit has promised, and each notice that is owed, reaches its service. */
  DELIVERED,
  /** A result follows from the input and from what the outside services answered. */
  TRUE_RESULT,
  /** What a call's request says of the space was all true at one position, before it was sent. */
  TRUE_VIEW,
  /** A negotiation has one digest for each round, wherever it was resumed. */
  ONE_DIGEST,
  /** Nothing is acknowledged while a shard that it needs has no majority. */
  MAJORITY,
  /** A workflow aborts only for a business reason that is true. */
  BUSINESS_REASON,
  /** Enough committed for the run to prove something. */
  PROGRESS
}
