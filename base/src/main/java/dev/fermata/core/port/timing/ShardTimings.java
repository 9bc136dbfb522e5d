package dev.fermata.core.port.timing;

/** Timings of a shard's leader: its log, its long polls, and its splits. */
public final class ShardTimings extends TimingGroup {
  /** How long a shard gathers the changes that may concern watches which it has no room for. */
  public static final long GATHER_UNWATCHED_MILLIS = 100;

  /** Covers the commits whose wakes may have been on their way when a leader failed. */
  public static final long LATELY_MILLIS = 5_000;

  /** The deltas of this much shard time are stored together. */
  public static final long SEGMENT_MILLIS = 125;

  /** A snapshot is promised for 30 s after its first page, which may take 10 s. */
  public static final long KEEP_DELTAS_MILLIS = 45_000;

  /** For so long an ended ticket refuses its request. A later copy of that only expires. */
  public static final long KEEP_ENDED_TICKET_MILLIS = 3_600_000;

  /** The least time between a restored shard's searches for tickets that nobody will release. */
  public static final long BETWEEN_TICKET_PASSES_MILLIS = 10_000;

  /** A sorted index that nobody has used for so long may give its place to a client's read. */
  public static final long IDLE_INDEX_MILLIS = 60_000;

  /** The period of the leader's checks of its home and its backup. */
  public static final long TICK_MILLIS = 100;

  /** A cut of the archive keeps its tail in memory, so it is given up if its seal takes longer. */
  public static final long MAX_OPEN_CUT_MILLIS = 5_000;

  /** The least time between two cuts that answers wait for. */
  public static final long BETWEEN_FLUSHES_MILLIS = 10;

  /** How long a command that nobody waits for may wait for an entry to share. */
  public final long batchWindowMillis = vary(8);

  /**
   * The same for a settle that ends all of the shard's holds, so that no other can wait behind it.
   */
  public final long longBatchWindowMillis = vary(100);

  /** How long work that is not urgent waits for an urgent entry, while those keep coming. */
  public final long piggybackMillis = vary(40);

  /** From how many urgent entries a second it does. 95% of the waits then end in such an entry. */
  public final long piggybackPerSecond = threshold(75);

  /** For how long no such work waits, once too many of those waits have been in vain. */
  public final long piggybackPauseMillis = vary(3_000);

  /**
   * The most shard time that a restart of all replicas can lose, beyond the time they were down.
   */
  public final long markTimeMillis = vary(2_000);

  /** Deadlines are rounded up to a multiple of this, so that many share one timer. */
  public final long deadlineSlotMillis = vary(50);

  /**
   * How long a tuple that was offered to one taker is hidden from others, so that they do not all
   * choose it.
   */
  public final long offerMillis = vary(10_000);

  /** How often the search goes back to the head, for tuples whose offers have lapsed. */
  public final long offerSweepMillis = vary(1_000);

  /**
   * The pause between waves of wakes, in which the woken watchers can take what they waited for.
   */
  public final long waveMillis = vary(250);

  /**
   * After this long a reader that waits for a hold is told to ask again, so that readers do not
   * pile up behind a home that is down.
   */
  public final long heldUpReadMillis = vary(4_000);

  /** How long the long poll of a subscription is held. */
  public final long subscriptionPollMillis = vary(10_000);

  /** A subscription ends when no request has come for this long. */
  public final long subscriptionLeaseMillis = 3 * subscriptionPollMillis;

  /**
   * The timeout of a change feed's poll. It bounds how long a deposed leader, which sees no
   * commits, can delay a reader.
   */
  public final long changePollMillis = vary(5_000);

  /** How long a reader waits before it asks again, if the shard has no room for its request. */
  public final long overloadPauseMillis = vary(500);

  /** How often a leader checks whether it should split, or take the next step of a split. */
  public final long splitTickMillis = vary(200);

  /** How long a shard may delay requests before it postpones its split. */
  public final Backoff maxSplitPause = new Backoff(vary(600), 10);

  /** How long the shard serves before it retries a postponed split. */
  public final long splitRetryMillis = 5 * maxSplitPause.firstMillis();

  /** How often a restored shard checks whether the restore is over, and it may serve. */
  public final long restorePollMillis = vary(20);

  /** For at least this long after a deploy, a start that chose the replaced program is let in. */
  public final long replacedProgramMillis = vary(60_000);

  /** How often the JARs that no type names, but that were in use, are looked at again. */
  public final long collectJarsMillis = vary(6 * 3_600_000);

  /** How often the homes are asked whether their search for uses of those JARs has ended. */
  public final long surveyPollMillis = vary(2_000);

  /** How long the long poll of deeds that wait for the archive is held. */
  public final long awaitCutMillis = vary(3_000);

  /** The pause after one workflow's deeds, when a cut lets many go. It is less if time is short. */
  public static final long BETWEEN_DEEDS_MILLIS = 2;

  /** The pause before a piece of an image is written again. */
  public final long archiveRetryMillis = vary(500);

  public ShardTimings(Variation variation) {
    super(variation);
  }
}
