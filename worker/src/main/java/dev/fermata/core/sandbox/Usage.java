package dev.fermata.core.sandbox;

/** The CPU time and memory that one workflow's code has used on this node. */
public final class Usage {
  /** A workflow may use one millisecond of CPU time in this many without ever reaching a limit. */
  private static final int WALL_MILLIS_PER_FREE_MILLI = 10;

  private final String workflow;
  private long cpuMillis;
  private long bytes;
  private long decayedAt;

  public Usage(String workflow) {
    this.workflow = workflow;
  }

  public String workflow() {
    return workflow;
  }

  /** The CPU time of calls that outlasted a time slice, less what {@link #decay} has subtracted. */
  public long cpuMillis() {
    return cpuMillis;
  }

  /** The bytes allocated since the execution was built, and so an upper bound on what it holds. */
  public long bytes() {
    return bytes;
  }

  public void add(long moreCpuMillis, long moreBytes) {
    cpuMillis += moreCpuMillis;
    bytes += moreBytes;
  }

  /**
   * Drains the CPU time like a leaky bucket, so that a long life of small steps reaches no limit.
   */
  void decay(long nowMillis) {
    long free = (nowMillis - decayedAt) / WALL_MILLIS_PER_FREE_MILLI;
    if (cpuMillis == 0 || free > 0) {
      cpuMillis -= Math.clamp(free, 0, cpuMillis);
      decayedAt = nowMillis;
    }
  }

  void clearBytes() {
    bytes = 0;
  }
}
