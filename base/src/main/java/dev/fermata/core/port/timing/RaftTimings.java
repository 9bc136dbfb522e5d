package dev.fermata.core.port.timing;

/**
 * Timings of Raft: elections, heartbeats, changes of membership, and copies of state to a replica.
 */
public final class RaftTimings extends TimingGroup {
  /** A slice also ends after this long, since a small entry may cause much work. */
  public static final long APPLY_SLICE_MICROS = 8_000;

  /** Raft's heartbeat. It is fixed, since MicroRaft's clock is scaled to make it one second. */
  public static final long HEARTBEAT_MILLIS = 100;

  /**
   * The step of a replica's clock. The clock runs slow on a busy loop, so that a pause deposes
   * nobody.
   */
  public static final long TICK_MILLIS = 25;

  /**
   * How long a leader or a follower may be silent. It is several heartbeats, so that one busy lane
   * deposes nobody.
   */
  public final long leaderTimeoutMillis = HEARTBEAT_MILLIS * vary(6);

  /**
   * When a request for a vote or a stop token is repeated, so that a lost message does not cost a
   * whole round.
   */
  public final long resendMillis = vary(75);

  /** How long a stopping replica waits for the token store, before it turns to its peers. */
  public final long tokenStoreMillis = vary(2_000);

  /** How long a new group's other voters leave the first election to its preferred leader. */
  public final long headStartMillis = vary(1_500);

  /** How long a leadership transfer may hold up new entries. */
  public final long handOverMillis = vary(400);

  /** How long a leader's own sync may take before it steps down. */
  public final long diskStallMillis = vary(5_000);

  /**
   * How long a voter must be silent before it may be dropped. A restart must not cost the group a
   * voter.
   */
  public final long dropVoterMillis = vary(8_000);

  /** An empty append is skipped this soon after another append, since the commit index can wait. */
  public final long emptyAppendGapMillis = HEARTBEAT_MILLIS - TICK_MILLIS;

  /** The longest that a read or a command should wait for the sync of an earlier entry. */
  public final long slowSyncMillis = vary(2);

  /**
   * A follower is pinged after this much silence, since its answers may be waiting for its disk.
   */
  public final long pingAfterMillis = vary(150);

  /** A follower is sent something at least this often in real time, even if the ticks run slow. */
  public final long maxSendGapMillis = vary(200);

  /** A log without appends for this long frees the memory of its cached entries. */
  public final long cacheIdleMillis = vary(2_000);

  /** When a request for a piece of a copy is first repeated. The pause grows with the silence. */
  public final long copyRetryMillis = vary(400);

  /** How long a short copy may make no progress before it is abandoned. */
  public final long minCopyTimeoutMillis = vary(10_000);

  /** The same for a long copy, which costs more to begin again. */
  public final long maxCopyTimeoutMillis = vary(60_000);

  /**
   * How much longer than its receiver a sender keeps a copy, for the time that installing it takes.
   */
  public final long copyGraceMillis = vary(5_000);

  public RaftTimings(Variation variation) {
    super(variation);
    require(leaderTimeoutMillis >= 4 * HEARTBEAT_MILLIS, "a lost heartbeat deposes nobody");
    require(resendMillis < leaderTimeoutMillis, "a message is repeated within a round");
    require(leaderTimeoutMillis < dropVoterMillis, "a voter outlasts an election");
    require(
        pingAfterMillis + HEARTBEAT_MILLIS < leaderTimeoutMillis,
        "a silent follower is pinged twice");
    require(
        2 * maxSendGapMillis <= leaderTimeoutMillis, "a follower hears twice within its timeout");
    require(
        2 * copyRetryMillis <= minCopyTimeoutMillis, "a piece is asked for again before a timeout");
    require(
        minCopyTimeoutMillis <= maxCopyTimeoutMillis,
        "a long copy has no less time than a short one");
  }
}
