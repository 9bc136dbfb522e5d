package dev.fermata.core.port.timing;

/** Timings of two-phase commit, and of the queues in which conflicting workflows wait. */
public final class CommitTimings extends TimingGroup {
  /** How long an attempt keeps its holds while another of its shards has no leader. */
  public final long prepareTimeoutMillis = vary(1_500);

  /** How often a shard asks the homes about holds that have no decision yet. */
  public final long inDoubtSweepMillis = vary(250);

  /** How long a shard may hold its acknowledgement of a settle, for another packet to the home. */
  public final long lazySettleAckMillis = vary(250);

  /** How long a home waits for an entry that its forgets can share. */
  public final long forgetGapMillis = vary(2_000);

  /**
   * How long the head of a conflict queue has to check, rewind and prepare, unless it asks for
   * more.
   */
  public final long conflictTurnMillis = vary(300);

  /**
   * The most that a slow contender asks for at first. It leaves room for a program's longest step.
   */
  public final long firstLongTurnMillis = 100 * conflictTurnMillis;

  /** An exclusive turn lapses after this long unless it is renewed, as when its worker has died. */
  public final long maxConflictTurnMillis = 400 * conflictTurnMillis;

  /** The shortest backoff of a contender that its conflict queue has set aside. */
  public final long minAsideMillis = vary(500);

  /**
   * The backoff grows by this much for each queued contender. Re-examining thousands of them twice
   * a second would be much of a slow lane's work.
   */
  public final long asideMillisEach = vary(2);

  /** The cap on that backoff, so that a long queue still moves. */
  public final long maxAsideMillis = vary(8_000);

  /** The timeout of a worker's first long poll for its place in a conflict queue. */
  public final long firstQueuePollMillis = vary(10_000);

  /**
   * The cap on that timeout, which doubles each time. Frequent requests would slow a long queue
   * further.
   */
  public final long maxQueuePollMillis = vary(60_000);

  /** The longest that a shard keeps a contender in one state, whatever the contender asks for. */
  public final long maxQueueWaitMillis = 10 * maxQueuePollMillis;

  /**
   * The wait after a refusal. A shard refuses at once when its queue is full, or when an outdated
   * run of the same workflow asks too. Without a wait, two such runs displace each other for ever.
   */
  public final long queueRefusedMillis = vary(100);

  public CommitTimings(Variation variation) {
    super(variation);
    require(minAsideMillis <= maxAsideMillis, "a backoff begins below its cap");
    require(firstQueuePollMillis <= maxQueuePollMillis, "a long poll begins below its cap");
  }
}
