package dev.fermata.core.sandbox;

import java.util.Set;
import java.util.function.Supplier;

/** Runs a user's code on the calling thread, and stops it at a limit. It serves one thread. */
public interface Guard {
  /** Never stops anything. */
  Guard NONE =
      new Guard() {
        @Override
        public <T> T call(Usage usage, Limits limits, Supplier<T> code) {
          return code.get();
        }
      };

  /**
   * What one call may use.
   *
   * @param bytes allocated, whether or not they are kept
   * @param runawayLines source lines at which {@code runawayCpuMillis} is the limit instead
   */
  record Limits(long cpuMillis, long bytes, Set<String> runawayLines, long runawayCpuMillis) {
    public Limits(long cpuMillis, long bytes) {
      this(cpuMillis, bytes, Set.of(), cpuMillis);
    }
  }

  /**
   * Runs the code, and adds what it used to {@code usage}. Calls do not nest.
   *
   * @throws Overrun if the code was stopped, or met an error that another JVM might not throw. A
   *     stop may come at any instruction, so all that the code could change must be discarded
   */
  <T> T call(Usage usage, Limits limits, Supplier<T> code);

  /** Whether the running call has used up its time slice, and should return if it can. */
  default boolean shouldYield() {
    return false;
  }

  /** Whether most of the heap was still in use after the last garbage collection. */
  default boolean isHeapLow() {
    return false;
  }
}
