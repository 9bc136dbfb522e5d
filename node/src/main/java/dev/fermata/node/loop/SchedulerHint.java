package dev.fermata.node.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux for short time slices. From kernel 6.12 on, such a thread preempts others as soon as
 * it wakes. It gets no larger share of the CPU, so this needs no privilege and starves no other
 * thread. Older kernels ignore it.
 */
public final class SchedulerHint {
  /** The numbers of {@code sched_getattr} and {@code sched_setattr}, which libc does not wrap. */
  private record Calls(long get, long set) {}

  private static final Map<String, Calls> CALLS =
      Map.of("Linux amd64", new Calls(315, 314), "Linux aarch64", new Calls(275, 274));

  /** The first version of {@code struct sched_attr}. */
  private static final long ATTRIBUTES_BYTES = 48;

  private static final long SLICE_AT = 24;
  private static final long SHORTEST_SLICE_NANOS = 100_000;

  private SchedulerHint() {}

  /** Requests short slices for the calling thread, and returns whether the kernel accepted. */
  public static boolean raiseForThisThread() {
    var calls = CALLS.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (calls == null) {
      return false;
    }
    try (var arena = Arena.ofConfined()) {
      var syscall = syscall();
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      // Read the attributes first, so that the others, such as an operator's nice value, are kept.
      if ((long) syscall.invokeExact(calls.get(), 0L, attributes, ATTRIBUTES_BYTES, 0L) != 0) {
        return false;
      }
      attributes.set(JAVA_LONG, SLICE_AT, SHORTEST_SLICE_NANOS);
      return (long) syscall.invokeExact(calls.set(), 0L, attributes, 0L, 0L) == 0;
    } catch (Throwable refusal) {
      LoggerFactory.getLogger(SchedulerHint.class)
          .debug("Cannot ask for short time slices", refusal);
      return false;
    }
  }

  private static MethodHandle syscall() {
    return Libc.function(
        "syscall",
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
