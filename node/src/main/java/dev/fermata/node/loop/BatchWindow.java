package dev.fermata.node.loop;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * Adaptive batch window: how long a busy node lets work accumulate before it wakes. A thread that
 * wakes for every packet spends a fifth of its time on wake-ups and small writes. The window grows
 * with the lanes' CPU use, and is zero on a lightly loaded node.
 */
public final class BatchWindow {
  static final long SAMPLE_INTERVAL_MILLIS = 100;

  /**
   * The lanes' mean CPU use at which the window opens, and the use at which it is longest. Both
   * were chosen for the lowest p99 at each load, not for the least CPU.
   */
  private static final double LOW_USE = 0.35;

  private static final double HIGH_USE = 0.52;

  /** Above this use, a task waits for its lane more than twice as long as it runs. */
  private static final double NEARLY_FULL_USE = 2 / 3.0;

  /** The longest window for a turn. */
  private static final long MAX_TURN_NANOS = MICROSECONDS.toNanos(250);

  /**
   * A sync's window is longer, since a commit needs 20 turns but only 2 syncs. It goes on growing
   * as the wait for a lane does, with use / (1 - use), and so stays a small part of a commit's
   * time.
   */
  private static final int MIN_TURNS_IN_A_SYNC = 2;

  private static final int MAX_TURNS_IN_A_SYNC = 6;

  /** The longest delay of a batchable write: about the gap between packets to one of 27 peers. */
  private static final long MAX_WRITE_DELAY_MILLIS = 12;

  private static final double SCARCE_CORES_FOR_A_LANE = 2;

  /** The kernel's timer slack: about how much a sleep overruns. */
  private static final long SLACK_NANOS = MICROSECONDS.toNanos(50);

  /** The weight of the latest sample in the moving average of CPU use. */
  private static final double WEIGHT = 0.25;

  /** The window opens only after this many busy samples, since it would only slow a short burst. */
  private static final int BURST_SAMPLES = 15;

  private final ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
  private final List<Thread> lanes = new CopyOnWriteArrayList<>();
  private final double longestTurnNanos;
  private long sampledAtNanos = System.nanoTime();
  private long usedNanos;
  private double use;
  private long busySamples;
  private volatile long turnNanos;
  private volatile long syncNanos;
  private volatile long writeDelayMillis;
  private volatile boolean nearlyFull;

  public BatchWindow() {
    this(1);
  }

  /**
   * Creates a window that is shorter where each lane has many cores, since waking is cheap there.
   */
  public BatchWindow(double coresForALane) {
    longestTurnNanos = MAX_TURN_NANOS * Math.min(1, SCARCE_CORES_FOR_A_LANE / coresForALane);
  }

  void watch(Thread lane) {
    lanes.add(lane);
  }

  /** Samples the lanes' CPU use. Must always be called from the same thread. */
  void sample() {
    long now = System.nanoTime();
    long used = lanes.stream().mapToLong(lane -> clocks.getThreadCpuTime(lane.threadId())).sum();
    addSample((double) (used - usedNanos) / (now - sampledAtNanos) / lanes.size());
    sampledAtNanos = now;
    usedNanos = used;
  }

  void addSample(double latestUse) {
    use += WEIGHT * (latestUse - use);
    busySamples = use > LOW_USE ? busySamples + 1 : 0;
    double share =
        busySamples > BURST_SAMPLES ? Math.min((use - LOW_USE) / (HIGH_USE - LOW_USE), 1) : 0;
    turnNanos = (long) (longestTurnNanos * share);
    double queueing = use / Math.max(1 - use, Double.MIN_NORMAL);
    double turns =
        Math.clamp(MIN_TURNS_IN_A_SYNC * queueing, MIN_TURNS_IN_A_SYNC, MAX_TURNS_IN_A_SYNC);
    syncNanos = (long) (turns * turnNanos);
    writeDelayMillis = (long) (MAX_WRITE_DELAY_MILLIS * share);
    nearlyFull = share > 0 && use > (nearlyFull ? HIGH_USE : NEARLY_FULL_USE);
  }

  /** Whether the lanes have been busy for a while. Any thread may ask. */
  public boolean isOpen() {
    return turnNanos > 0;
  }

  /** It stays so at a somewhat lower use, since what is done about it lowers the use. */
  boolean isNearlyFull() {
    return nearlyFull;
  }

  /** The least time from the beginning of one turn to that of the next. */
  long turnNanos() {
    return turnNanos;
  }

  /** The same for syncs. */
  long syncNanos() {
    return syncNanos;
  }

  long writeDelayMillis() {
    return writeDelayMillis;
  }

  void sleepAfterTurn(long beganAtNanos) {
    sleepUntil(beganAtNanos + turnNanos);
  }

  public void sleepAfterSync(long beganAtNanos) {
    sleepUntil(beganAtNanos + syncNanos);
  }

  /**
   * Sleeps until the given time. New work does not wake the thread, which saves senders a syscall.
   */
  private static void sleepUntil(long nanos) {
    long left = nanos - System.nanoTime() - SLACK_NANOS;
    if (left > 0) {
      LockSupport.parkNanos(left);
    }
  }
}
