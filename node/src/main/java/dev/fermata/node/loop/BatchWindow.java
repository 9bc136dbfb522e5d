package dev.fermata.node.loop;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * How long a busy node lets work gather before it wakes for it. A thread that wakes for every
 * packet spends a fifth of its time on waking and on small writes, and keeps others from their
 * cores. A node with time to spare does not wait at all.
 */
public final class BatchWindow {
  static final long MILLIS_BETWEEN_LOOKS = 100;

  /**
   * The lanes' mean use of a core at which resting begins, and that at which it is longest. They
   * were chosen for the shortest p99 at each load, not for the least CPU.
   */
  private static final double EASY = 0.35;

  private static final double BUSY = 0.52;

  /** A commit waits for about twenty turns in a row, but for only two syncs. */
  private static final long MAX_TURN_NANOS = MICROSECONDS.toNanos(1000);

  private static final int TURNS_IN_A_SYNC = 2;

  /** Among 27 busy nodes, about the time from one packet for a given peer to the next. */
  private static final long MAX_LEISURE_MILLIS = 12;

  private static final double SCARCE_CORES_FOR_A_LANE = 2;

  /** By about this much the kernel lets a sleep run over. */
  private static final long SLACK_NANOS = MICROSECONDS.toNanos(50);

  /** How much the latest look counts against those before. */
  private static final double WEIGHT = 0.25;

  /** A burst is over sooner than this, and resting would only slow those who are caught in it. */
  private static final int LOOKS_OF_A_BURST = 15;

  private final ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
  private final List<Thread> lanes = new CopyOnWriteArrayList<>();
  private final double longestTurnNanos;
  private long lookedAtNanos = System.nanoTime();
  private long usedNanos;
  private double use;
  private long busyLooks;
  private volatile long turnNanos;
  private volatile long leisureMillis;

  public BatchWindow() {
    this(1);
  }

  /** Where lanes are few among the cores, they keep nobody from one, and so rest less. */
  public BatchWindow(double coresForALane) {
    longestTurnNanos = MAX_TURN_NANOS * Math.min(1, SCARCE_CORES_FOR_A_LANE / coresForALane);
  }

  void watch(Thread lane) {
    lanes.add(lane);
  }

  /** Always from the same thread. */
  void look() {
    long now = System.nanoTime();
    long used = lanes.stream().mapToLong(lane -> clocks.getThreadCpuTime(lane.threadId())).sum();
    see((double) (used - usedNanos) / (now - lookedAtNanos) / lanes.size());
    lookedAtNanos = now;
    usedNanos = used;
  }

  void see(double latestUse) {
    use += WEIGHT * (latestUse - use);
    busyLooks = use > EASY ? busyLooks + 1 : 0;
    double share = busyLooks > LOOKS_OF_A_BURST ? Math.min((use - EASY) / (BUSY - EASY), 1) : 0;
    turnNanos = (long) (longestTurnNanos * share);
    leisureMillis = (long) (MAX_LEISURE_MILLIS * share);
  }

  /** The least time from the beginning of one turn to that of the next. */
  long turnNanos() {
    return turnNanos;
  }

  long leisureMillis() {
    return leisureMillis;
  }

  void restAfterTurn(long beganAtNanos) {
    restUntil(beganAtNanos + turnNanos);
  }

  public void restAfterSync(long beganAtNanos) {
    restUntil(beganAtNanos + TURNS_IN_A_SYNC * turnNanos);
  }

  /** Nothing wakes it, so whoever sends to this thread meanwhile is spared that too. */
  private static void restUntil(long nanos) {
    long left = nanos - System.nanoTime() - SLACK_NANOS;
    if (left > 0) {
      LockSupport.parkNanos(left);
    }
  }
}
