package dev.fermata.node.loop;

import java.util.Arrays;

/** How one core, or all of them, have spent their time since the boot, in the kernel's ticks. */
public record CpuTimes(long total, long idle, long stolen) {
  /** The columns that add up to all time. Steal is the last of them. */
  private static final int COLUMNS = 8;

  private static final int IDLE = 3;
  private static final int IO_WAIT = 4;

  /** Parses a line of {@code /proc/stat}. One with too few columns counts as no time at all. */
  public static CpuTimes parse(String line) {
    long[] times =
        Arrays.stream(line.split(" +")).skip(1).limit(COLUMNS).mapToLong(Long::parseLong).toArray();
    return times.length < COLUMNS
        ? new CpuTimes(0, 0, 0)
        : new CpuTimes(
            Arrays.stream(times).sum(), times[IDLE] + times[IO_WAIT], times[COLUMNS - 1]);
  }
}
