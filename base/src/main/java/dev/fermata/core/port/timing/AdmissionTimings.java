package dev.fermata.core.port.timing;

/** Timings of a lane's scheduler and of its concurrency limit. */
public final class AdmissionTimings extends TimingGroup {
  /** An overload is logged as over once a lane has refused nothing for this long. */
  public static final long QUIET_REFUSALS_MILLIS = 1_000;

  /** How far apart a busy node's groups of starts are. A start waits for half of it on average. */
  public static final long START_GROUP_MILLIS = 50;

  /** How long queued work may run before the loop returns to its sockets, and so to replication. */
  public final long timeSliceMicros = vary(1_000);

  /** How often the concurrency limit is adjusted to the loop's lag. */
  public final long limitStepMillis = vary(25);

  /**
   * The lag of a full lane above which the limit shrinks. A commit waits for some twenty turns of
   * the event loop, so each must be short, and longer ones get no more done.
   */
  public final long targetLagMillis = vary(3);

  /** A lane that is later than this has no time to spare for early refusals. */
  public final long lateLaneMillis = 3 * targetLagMillis;

  /** The target lag while several namespaces use the lane. Each waits for the others' turns too. */
  public final long sharedLagMicros = timeSliceMicros;

  /**
   * How long a permit lasts. Work that takes longer is waiting for something outside this lane,
   * such as a shard without a leader, and must not keep other work out.
   */
  public final long permitMillis = vary(250);

  /** The same for the permit of a large request. */
  public final long largePermitMillis = vary(2_000);

  /** The period of the timer whose lateness measures how long a large request blocks the loop. */
  public final long largeProbeMillis = vary(5);

  /** New work is held back while accepted work has waited for this long. */
  public final long backlogMillis = vary(1_000);

  /** A resume that has waited for this long goes out of turn, before it holds back new work. */
  public final long overdueMillis = backlogMillis / 2;

  /** How long a start waits for its turn, at the door and at its home together. */
  public final long doorWaitMillis = vary(5_000);

  /** The same once its home is known to be flooded. It outlasts a failover. */
  public final long floodedWaitMillis = doorWaitMillis / 10;

  /** How often the door refuses the starts whose time is over. */
  public final long doorSweepMillis = floodedWaitMillis / 4;

  /** A home whose starts wait for longer than this asks the doors for fewer. */
  public final long startQueueMillis = vary(50);

  /** The limit shrinks while every write stands in queues for longer than this. */
  public final long writeDelayMillis = startQueueMillis / 2;

  /** Writes whose times differ by no more than this take equally long. */
  public final long writeJitterMillis = writeDelayMillis / 8;

  /**
   * The quickest write is remembered for once or twice this long. So if all writes become slower
   * for good, as when a near follower dies, the starts that this holds back are not refused.
   */
  public final long leastWriteMillis = doorWaitMillis / 2;

  /**
   * While answers wait for longer than this, a workflow that expects more is not woken for each.
   */
  public final long answerQueueMillis = startQueueMillis;

  /** A workflow that began longer ago than this is served apart from those that just began. */
  public final long sleeperMillis = doorWaitMillis;

  /** For how long a crowd's answers may keep such workflows asleep, while they expect more. */
  public final long rushMillis = 6 * sleeperMillis;

  /** A type's pace outlasts its queue by this long, and by a few times the way to that queue. */
  public final long paceMemoryMillis = vary(2_000);

  /**
   * The starts that feed a busy shard keep to their rate over this time. It must be well over the
   * time from a start to its commit, for those that do not park.
   */
  public final long startRateMillis = 3 * backlogMillis;

  /** The rate of their commits is measured over this time. */
  public final long commitRateMillis = backlogMillis / 2;

  /** They are paced until the shard has not been busy for this long. */
  public final long busyShardMillis = 2 * startRateMillis;

  /** Starts are held once a standby's next cut is this late, since their calls could not leave. */
  public final long lateCutMillis = vary(1_000);

  /** For how long after its last task a namespace counts as using a lane. */
  public final long inUseMillis = doorWaitMillis;

  /** For how long an idle namespace saves up its share, so that a few steps need no rest. */
  public final long shareCreditMicros = limitStepMillis * 1_000;

  /** The longest rest. A step that seems to deserve more was probably frozen with its process. */
  public final long maxRestMicros = permitMillis * 1_000;

  public AdmissionTimings(Variation variation) {
    super(variation);
  }
}
