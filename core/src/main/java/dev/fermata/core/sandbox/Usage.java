package dev.fermata.core.sandbox;

/** The CPU time and memory that one workflow's code has used on this node. */
public final class Usage {
  /** A workflow may use this share of a core for ever: one millisecond in so many. */
  private static final int WALL_MILLIS_PER_FREE_MILLI = 10;

  private final String workflow;
  private long cpuMillis;
  private long bytes;
  private long forgivenAt;

  public Usage(String workflow) {
    this.workflow = workflow;
  }

  public String workflow() {
    return workflow;
  }

  /** Only calls that outlast a time slice count, less what {@link #forgive} has taken off. */
  public long cpuMillis() {
    return cpuMillis;
  }

  /** Allocated since its execution was built, and so an upper bound on what that holds. */
  public long bytes() {
    return bytes;
  }

  public void add(long moreCpuMillis, long moreBytes) {
    cpuMillis += moreCpuMillis;
    bytes += moreBytes;
  }

  /** Drains the CPU time like a leaky bucket, so that a long life of modest steps is no offence. */
  void forgive(long nowMillis) {
    long free = (nowMillis - forgivenAt) / WALL_MILLIS_PER_FREE_MILLI;
    if (cpuMillis == 0 || free > 0) {
      cpuMillis -= Math.clamp(free, 0, cpuMillis);
      forgivenAt = nowMillis;
    }
  }

  void clearBytes() {
    bytes = 0;
  }
}
