package dev.fermata.core.port;

/**
 * The timeouts and pauses of the protocols. Safety depends on none of them, and the simulation
 * shows that by drawing them from its seed. The constructor checks the relations that progress
 * needs. Periods of polling, and the deadlines of the API, stay with their classes.
 *
 * @param leaderTimeoutMillis Raft's timeout: how long a leader or a follower may be silent. Several
 *     heartbeats, so that one busy lane deposes nobody. Whole heartbeats only
 * @param raftResendMillis when a request for a vote or a stop token is repeated, so that a lost
 *     message does not cost a whole round
 * @param headStartMillis how long a new group's other voters leave the first election to the one
 *     that is meant to lead
 * @param handOverMillis how long a leadership transfer may hold up new entries
 * @param diskStallMillis how long a leader's own sync may take before it steps down
 * @param dropVoterMillis how long a voter must be silent before it may be dropped. A mere restart
 *     must not cost the group a voter
 * @param pipelineGapMillis the least time between pipelined entries. Faster commits batch better
 *     with one entry in flight
 * @param suspectMillis the failure detector's shortest timeout for a ping. A false suspicion costs
 *     only an election
 * @param goneMillis how long a process may be silent before others take over its calls. That loses
 *     its once calls, so it is far longer than a suspicion
 * @param confirmedGoneMillis the same, if its connection broke or a majority has replaced it
 * @param requestResendMillis when a request without an answer is first sent again. It doubles
 * @param positionResendMillis when a request for a position is sent again, with a fresh view
 * @param prepareTimeoutMillis how long an attempt keeps its holds while another of its shards has
 *     no leader. Longer than an election, which is not worth giving up holds for
 * @param inDoubtSweepMillis how often a shard asks the homes about holds that have no decision yet
 * @param forgetGapMillis how long a home waits for an entry that its forgets can share
 * @param conflictTurnMillis how long the head of a conflict queue has to check, rewind and prepare.
 *     Only a worker that has died uses it all
 * @param parkAfterMillis how long a waiting workflow may put off its append. Answers that follow
 *     each other within this time cost no append of their own
 * @param remindAfterMillis when a home wakes a workflow again whose worker is quiet. It doubles
 * @param evictAfterMillis how long a worker caches a continuation that its home can rebuild
 * @param callResendMillis how long a home waits for a worker to take on a call before it asks again
 */
public record Timings(
    long leaderTimeoutMillis,
    long raftResendMillis,
    long headStartMillis,
    long handOverMillis,
    long diskStallMillis,
    long dropVoterMillis,
    long pipelineGapMillis,
    long suspectMillis,
    long goneMillis,
    long confirmedGoneMillis,
    long requestResendMillis,
    long positionResendMillis,
    long prepareTimeoutMillis,
    long inDoubtSweepMillis,
    long forgetGapMillis,
    long conflictTurnMillis,
    long parkAfterMillis,
    long remindAfterMillis,
    long evictAfterMillis,
    long callResendMillis) {
  /** Raft's heartbeat. It is fixed, since MicroRaft's clock is scaled to make it one second. */
  public static final long HEARTBEAT_MILLIS = 100;

  public static final Timings DEFAULT =
      new Timings(
          /* leaderTimeoutMillis= */ 600,
          /* raftResendMillis= */ 75,
          /* headStartMillis= */ 1_500,
          /* handOverMillis= */ 400,
          /* diskStallMillis= */ 5_000,
          /* dropVoterMillis= */ 8_000,
          /* pipelineGapMillis= */ 6,
          /* suspectMillis= */ 125,
          /* goneMillis= */ 1_750,
          /* confirmedGoneMillis= */ 650,
          /* requestResendMillis= */ 1_000,
          /* positionResendMillis= */ 200,
          /* prepareTimeoutMillis= */ 1_500,
          /* inDoubtSweepMillis= */ 250,
          /* forgetGapMillis= */ 2_000,
          /* conflictTurnMillis= */ 300,
          /* parkAfterMillis= */ 2_000,
          /* remindAfterMillis= */ 5_000,
          /* evictAfterMillis= */ 30_000,
          /* callResendMillis= */ 1_000);

  public Timings {
    require(leaderTimeoutMillis % HEARTBEAT_MILLIS == 0, "Raft's timeout is whole heartbeats");
    require(leaderTimeoutMillis >= 4 * HEARTBEAT_MILLIS, "a lost heartbeat deposes nobody");
    require(raftResendMillis < leaderTimeoutMillis, "a message is repeated within a round");
    require(suspectMillis <= leaderTimeoutMillis, "the detector is no slower than Raft");
    require(suspectMillis < confirmedGoneMillis, "a process is suspected before it is given up");
    require(confirmedGoneMillis <= goneMillis, "evidence does not delay a takeover");
    require(leaderTimeoutMillis < prepareTimeoutMillis, "holds outlast an election");
    require(leaderTimeoutMillis < dropVoterMillis, "a voter outlasts an election");
    require(parkAfterMillis < remindAfterMillis, "a worker parks before it is reminded");
  }

  private static void require(boolean holds, String relation) {
    if (!holds) {
      throw new IllegalArgumentException("the timings break the rule that " + relation);
    }
  }
}
