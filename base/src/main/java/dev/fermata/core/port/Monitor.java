package dev.fermata.core.port;

import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.Measurement;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Status;
import java.util.List;

/** Receives events for metrics. Every lane calls it, and no behaviour depends on what it does. */
public interface Monitor {
  Monitor NONE = new Monitor() {};

  default void started(String type) {}

  /** A workflow was paused. The reason is one of a few that the system defines. */
  default void paused(String type, String reason) {}

  /** A commit has started a workflow on its own program, since the latest deploy refuses it. */
  default void startedOutdated(String type) {}

  /**
   * A workflow was migrated, or if not {@code moved}, the new program did not reproduce its
   * history.
   */
  default void migration(boolean moved) {}

  /** A workflow has skipped this many tuples that do not fit its record. */
  default void malformed(String channel, long tuples) {}

  /** So many branches of a workflow have thrown while no join was there to get the exception. */
  default void branchesFailed(String type, long branches) {}

  /** A workflow that keeps being rewound to the same place has been so again. */
  default void starved(String type, int rewinds) {}

  /** What has happened to a client's message. */
  enum MessageEvent {
    RECORDED,
    REPLIED,
    REFUSED,
    /** It was turned away, for want of room in its workflow. */
    FULL
  }

  default void message(String type, MessageEvent event) {}

  default void ended(String type, boolean committed) {}

  /**
   * A workflow at its end.
   *
   * @param firstAttemptWallMillis when it first tried to commit; 0 if it never had to
   */
  record Ended(Start start, Status status, long firstAttemptWallMillis, long wallMillis) {}

  /** Whether {@link #trace} does anything. If not, callers need not build its argument. */
  default boolean traces() {
    return false;
  }

  default void trace(Ended ended) {}

  /** A workflow has ended this long after its start. */
  default void lasted(String type, long millis) {}

  /**
   * A commit was acknowledged. The times add up to the wait since its last answer had reached the
   * first node.
   */
  default void acknowledged(long runMillis, long prepareMillis, long decisionMillis) {}

  /** A shard's log has taken this long to record the decision of an attempt. */
  default void decided(int shard, long millis) {}

  /**
   * An attempt that changes a channel of this name has taken so long to reach its decision.
   *
   * @param refused whether the channel's shard refused it
   */
  default void prepared(String channel, long millis, boolean refused) {}

  /** An attempt at an outside call has ended, so long after it was given to its sender. */
  default void called(String service, long millis) {}

  /** A shard's leader has applied a command. */
  default void applied() {}

  /** An attempt to commit has met a conflict. */
  default void conflicted() {}

  /** How an attempt at an outside call has ended. */
  enum Attempted {
    SUCCEEDED,
    /** With a status that is about the request, such as 404. */
    REFUSED,
    /** With 408, 429 or 5xx, or with no response. */
    UNAVAILABLE
  }

  default void attempted(String service, Attempted outcome) {}

  default void prepareEnded(String service, boolean confirmed) {}

  /** A lane has refused a request of this class of work, for this cause. */
  default void refused(String work, String cause) {}

  /** A shard's leader calls this about once a second. */
  default void leading(int shard, Census census) {}

  default void deposed(int shard) {}

  default void count(NodeEvent event) {}

  /** A worker has answered a read by speculation, without asking the shard. */
  default void speculated() {}

  /** A shard that this node leads has granted or refused a ticket. */
  default void ticketJudged(boolean granted) {}

  /** A check has found a speculative read wrong, and its workflow is rewound. */
  default void speculatedWrongly() {}

  /** So many requests about a hot channel have been sent as one. */
  default void combined(int requests) {}

  /** An attempt to commit has begun that rests on another, which is still open. */
  default void chained() {}

  /** This node has become the leader of a group. */
  default void elected(ElectionCause cause) {}

  /** Is called with each heartbeat to the control group. */
  default void measured(List<Measurement> measurements) {}
}
