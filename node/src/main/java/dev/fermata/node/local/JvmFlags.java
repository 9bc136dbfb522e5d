package dev.fermata.node.local;

import com.sun.management.OperatingSystemMXBean;
import dev.fermata.node.sandbox.WatchdogFlags;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * The flags of a node's JVM, for both {@code fermata up} and {@code fermata node}. By default a JVM
 * sizes itself as if it had the machine to itself. See journal/threads-and-lanes.md.
 */
public final class JvmFlags {
  /** This is far more than a node needs, and stays within Linux's default limit on mappings. */
  private static final long MAX_HEAP_BYTES = 24L << 30;

  /** ZGC keeps collection pauses out of commit latency, but needs spare cores and memory. */
  private static final List<String> WITHOUT_PAUSES =
      List.of("-XX:+UseZGC", "-XX:ZUncommitDelay=30");

  private static final List<String> WITH_SHORT_PAUSES =
      List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", "-XX:GCTimeRatio=4");

  private JvmFlags() {}

  /** Prints the flags for a node that has the machine to itself, followed by the arguments. */
  public static void main(String[] own) {
    forOneOf(1, Runtime.getRuntime().availableProcessors(), List.of(own))
        .forEach(System.out::println);
  }

  /**
   * Returns the flags for one of {@code nodes} nodes that share the cores. The operator's own flags
   * come last, so they take precedence.
   */
  static List<String> forOneOf(int nodes, int cores, List<String> own) {
    long percentOfMemory =
        Math.clamp(Math.min(60 / nodes, 100 * MAX_HEAP_BYTES / memoryBytes()), 2, 40);
    long heapBytes = memoryBytes() / 100 * percentOfMemory;
    var flags =
        new ArrayList<>(
            List.of(
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:MaxRAMPercentage=" + percentOfMemory,
                "-XX:CICompilerCount=" + Math.clamp(cores / nodes, 2, 4),
                "-XX:ParallelGCThreads=" + Math.min(cores, 4),
                // With compact headers, JDK 25's optimizer can corrupt a copied array: JDK-8380060.
                // They would save between nothing and 9% of the CPU. Turn them on only with a JDK
                // that has the fix. journal/jvm.md has a program that shows the damage.
                "-XX:-UseCompactObjectHeaders",
                // The profile is flat, so less inlining gives code that compiles and runs sooner.
                "-XX:FreqInlineSize=100",
                "-XX:InlineSmallCode=1000",
                // Code that profiles itself is slow, so a method only does so while the optimizer
                // has no queue. See journal/cold-starts.md.
                "-XX:Tier3DelayOn=0",
                "-XX:Tier3DelayOff=0",
                // Otherwise an exception's message changes once the code that throws it is
                // compiled.
                "-XX:-OmitStackTraceInFastThrow",
                // Otherwise a pause can last as long as a write to a busy disk.
                "-XX:+PerfDisableSharedMem"));
    boolean sizesItsHeap =
        own.stream().anyMatch(flag -> flag.matches("-Xmx.*|-XX:Max(RAM|HeapSize).*"));
    if (!sizesItsHeap) {
      // The first touch of a page is expensive, so the heap should not shrink and grow.
      flags.add(
          "-Xms" + Math.min(heapBytes >> 20, Math.clamp(192L * cores / nodes, 64, 768)) + "m");
    }
    if (System.getProperty("os.name").equals("Linux")) {
      // Compiled code gains from huge pages even where ZGC's heap gets none, and warns of that.
      flags.addAll(List.of("-XX:+UseTransparentHugePages", "-Xlog:pagesize=off"));
    }
    // ExitOnOutOfMemoryError is not set: a program that gets that error only moves to a sandbox.
    flags.addAll(WatchdogFlags.ALL);
    if (own.stream().noneMatch(flag -> flag.matches("-XX:\\+Use\\w+GC"))) {
      boolean roomy = cores / nodes >= 3 && heapBytes >= 2L << 30 && !sizesItsHeap;
      flags.addAll(roomy ? WITHOUT_PAUSES : WITH_SHORT_PAUSES);
      if (roomy) {
        flags.add("-XX:SoftMaxHeapSize=" + softHeapMebibytes(cores / nodes, heapBytes >> 20) + "m");
      }
    }
    flags.addAll(own);
    return flags;
  }

  /**
   * How far a busy node lets its heap grow between collections. Each one slows every lane, and with
   * less than the usual size they run back to back. Twice that size halves their cost, so a node
   * takes it where that is at most a quarter of its heap.
   */
  static long softHeapMebibytes(int cores, long heapMebibytes) {
    long usual = Math.clamp(Math.min(768L * cores, heapMebibytes / 2), 1280, 3072);
    return Math.clamp(heapMebibytes / 4, usual, 2 * usual);
  }

  /** The container's limit, or else the machine's memory. */
  private static long memoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }
}
