package dev.fermata.core.admission;

import dev.fermata.core.schema.Party;
import java.util.Locale;

/**
 * The classes of work that a lane queues, in the order in which it serves them. Replication,
 * decisions, settles, appends and all responses come before them, and are never queued.
 *
 * <p>Each class starts tasks only while all work in progress is below the class's multiple of the
 * lane's {@link ConcurrencyLimit}. So as a lane fills, reads stop first and then starts. Commits
 * never stop.
 */
public enum Priority {
  /** A prepare or a check, for a workflow that is running. */
  COMMIT(Double.POSITIVE_INFINITY, 1 / 4.0, 0),
  /** An outside service's answer, until it is durable. */
  ANSWER(4, 1 / 8.0, 0),
  /** A workflow that has been woken, until it waits again or ends. */
  RESUME(2, 1 / 16.0, 0),
  /** A new workflow or transaction, until it is durable. Also a step of a long-running workflow. */
  START(1, 1 / 4.0, 4_000),
  /** One slice of long work, such as a page of a read. It is over when its task returns. */
  SCAN(Double.POSITIVE_INFINITY, 1 / 4.0, 1_000),
  /**
   * A client's read, until it is answered. It may wait for half of its timeout: waiting costs no
   * processor time, but each refusal does, and brings the read back.
   */
  READ(0.75, 1 / 4.0, 5_000);

  /** The multiple of the limit at which this class stops. */
  final double laneShare;

  /**
   * The multiple of the limit that one flow of this class may have in progress. It is smaller for
   * classes whose tasks cause more work: a resume leads to a whole commit, on several lanes.
   */
  final double flowShare;

  /**
   * The longest that a refusable task waits. It is long enough to outlast a burst, an election or
   * JIT warm-up. It is 0 for accepted work, which waits until its deadline.
   */
  final long maxWaitMillis;

  Priority(double laneShare, double flowShare, long maxWaitMillis) {
    this.laneShare = laneShare;
    this.flowShare = flowShare;
    this.maxWaitMillis = maxWaitMillis;
  }

  /**
   * The class of this party's reads or scans. A trigger has few open, and they are steps of work
   * that the cluster has taken on.
   */
  public Priority readBy(Party party) {
    return party == Party.TRIGGERS ? RESUME : this;
  }

  public long maxWaitMillis() {
    return maxWaitMillis;
  }

  /** Whether this is work for a workflow that the cluster has already taken on. */
  boolean isAcceptedWork() {
    return maxWaitMillis == 0;
  }

  /** Whether it waits while its namespace rests. An answer that waited would hold up all timers. */
  boolean mayRest() {
    return this != COMMIT && this != ANSWER;
  }

  /** Whether a task of this class brings the cluster more work. */
  boolean isNewWork() {
    return this == START || this == READ;
  }

  private final String label = name().toLowerCase(Locale.ROOT);

  /** Its name in logs and metrics. */
  public String label() {
    return label;
  }
}
