package dev.fermata.core.port.timing;

/** Timings of homes and workers: wakes, caches, timers, calls and triggers. */
public final class WorkflowTimings extends TimingGroup {
  /** A time is missed once it is this far in the past. It is well above a failover. */
  public static final long MISSED_AFTER_MILLIS = 60_000;

  /** The timeout of one attempt at a detached call, if its operation has none. */
  public static final long DETACHED_TIMEOUT_MILLIS = 60_000;

  /** A check at an older position would make a shard undo too many changes in one step. */
  public static final long MAX_VIEW_AGE_MILLIS = 10_000;

  /** An answer is recorded without a position after this long, so an outage does not lose it. */
  public static final long MAX_STAMP_MILLIS = 1_000;

  /** How long a workflow that has overrun its step is sent straight to a sandbox. */
  public static final long RECENT_OVERRUN_MILLIS = 30_000;

  /** A workflow type's strikes, each a step that had to be stopped, fade by one in this time. */
  public static final long STRIKE_MILLIS = 1_000;

  /**
   * The CPU limit between two waits. It is well below the silence after which a leader is replaced.
   */
  public static final long MAX_STEP_MILLIS = 80;

  /** A workflow that yields when asked, but keeps the lane this busy, moves to a sandbox too. */
  public static final long MAX_LANE_MILLIS = 2_000;

  /**
   * A changed workflow is written after being idle for this long. That is longer than the gaps
   * within a burst of commands, such as a start and its first answers.
   */
  public static final long IDLE_RECORD_MILLIS = 50;

  /** The length of each of the two windows over which a home's rates are counted. */
  public static final long METRICS_WINDOW_MILLIS = 5_000;

  /** How long after its leases a claim can be repeated. It outlasts any request for that claim. */
  public static final long CLAIM_KEPT_MILLIS = 180_000;

  /** How long a home holds a broker's poll for the calls of a pulled service. */
  public final long callPollMillis = vary(10_000);

  /** How long a broker keeps an offered call that no claim takes. */
  public final long offerMillis = vary(100);

  /** How often a worker looks for workflows to park or evict. */
  public final long workerTickMillis = vary(250);

  /**
   * How long a waiting workflow may put off its append. Answers that follow each other within this
   * time cost no append of their own.
   */
  public final long parkAfterMillis = vary(2_000);

  /** When a home wakes a workflow again whose worker is quiet. It doubles. */
  public final long remindAfterMillis = vary(5_000);

  /**
   * The cap on that backoff. A workflow that waits in a conflict queue is silent too, and should
   * not be woken often.
   */
  public final long maxRemindMillis = 8 * remindAfterMillis;

  /**
   * How often, in ticks of the shard, a home looks for quiet workers. It visits every running
   * workflow.
   */
  public final long remindSweepTicks = vary(10);

  /** While memory is short, a run that has been active for this long may have to give way. */
  public final long giveWayAfterMillis = vary(2_000);

  /** How long a worker caches a continuation that its home can rebuild. */
  public final long evictAfterMillis = vary(30_000);

  /** How far ahead a home reads timers from its store. Later ones cost no memory. */
  public final long timerLookaheadMillis = vary(2_000);

  /**
   * For this long only the awaited tuples are watched. After that, all the workflow's claims are
   * watched too. Watching them at once would rewind the workflow at every change of a busy channel.
   */
  public final long watchClaimsAfterMillis = vary(3_000);

  /** How long a home waits for a worker to take on a call before it asks again. */
  public final long callResendMillis = vary(1_000);

  /** How often a home asks the sender of an overdue call whether it still holds an answer. */
  public final long overduePollMillis = vary(250);

  /**
   * The longest that the report of a keyed call's 202 waits for another answer of its workflow. If
   * the sender dies meanwhile the call is sent again, so the wait is short.
   */
  public final long acceptanceDelayMillis = vary(100);

  /**
   * Added to the transport's timeout, so that the home times the call out first and the program
   * sees "timed out" and not "lost".
   */
  public final long callTimeoutSlackMillis = vary(5_000);

  /**
   * A worker that is shutting down waits for responses to keyed calls for this long after it began
   * to, and after its last send.
   */
  public final long callDrainMillis = vary(4_000);

  /** After its last once call, it waits for this long at most for homes to record answers. */
  public final long recordingMillis = vary(20_000);

  /** How often it asks whether its once calls are still wanted, and logs those that are. */
  public final long wantedPollMillis = vary(2_000);

  /** How long a request is open before its sender first asks whether it is still wanted. */
  public final long firstWantedPollMillis = vary(1_000);

  /** How long a request that was given up may stay open for a 202 that would need a notice. */
  public final long lingerMillis = vary(60_000);

  /**
   * How long calls to a service must keep failing before it counts as down, so that a short outage
   * stops no new calls.
   */
  public final long serviceDownMillis = vary(5_000);

  /** The interval between probes of a service that is down. */
  public final long serviceProbeMillis = vary(500);

  /** When a home forgets an unused service, which bounds its table of services. */
  public final long forgetServiceMillis = vary(60_000);

  /** A sender whose grant took longer than this asks its home again before it sends. */
  public final long freshGrantMillis = vary(1_000);

  /** How long a lane's homes give no work to a node whose checks with them took too long. */
  public final long tooFarMillis = vary(60_000);

  /** When a consumer tries a tuple again. The manual states it, so it is never varied. */
  public static final Backoff CONSUMER_RETRY = new Backoff(1_000, 8);

  /** How long a trigger skips a tuple that it has failed to remove. */
  public static final long FAILED_MOVE_MILLIS = 60_000;

  /** How often definitions of triggers are read, and how often an idle trigger looks for tuples. */
  public final long triggerPollMillis = vary(1_000);

  /** A trigger's backoff grows by this much with each conflict in a row. */
  public final long triggerConflictMillis = vary(50);

  /** The longest sleep of a trigger, since the wall clock may be set meanwhile. */
  public final long maxTriggerSleepMillis = vary(30_000);

  /** The timeout of a trigger's long poll for the end of a workflow that it started. */
  public final long triggerRunPollMillis = vary(30_000);

  /** The lag at which a lane moves workflows to spare nodes. One that only batches lags less. */
  public final long offloadLagMillis = vary(5);

  /** How long a lane must lag for spare nodes to get their whole share. Their JVMs may be cold. */
  public final long offloadRiseMillis = vary(20_000);

  /** How long that share takes to end. It is steady when the lane lags for a tenth of the time. */
  public final long offloadFallMillis = 9 * offloadRiseMillis;

  /**
   * How long a lane with a hot channel takes to give all its workflows away, and to take them back.
   */
  public final long reliefMillis = vary(1_000);

  public WorkflowTimings(Variation variation) {
    super(variation);
    require(
        parkAfterMillis + workerTickMillis < remindAfterMillis,
        "a worker parks before it is reminded");
    require(
        timerLookaheadMillis > 2 * ShardTimings.TICK_MILLIS,
        "a home reads its timers before they are due");
  }

  /** The timeout of each attempt at a detached call, given that of its operation or 0. */
  public static long detachedTimeoutMillis(long declared) {
    return declared == 0 ? DETACHED_TIMEOUT_MILLIS : declared;
  }
}
