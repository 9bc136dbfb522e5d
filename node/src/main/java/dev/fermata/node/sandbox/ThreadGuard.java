package dev.fermata.node.sandbox;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.management.ThreadMXBean;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Oversight;
import dev.fermata.continuations.runtime.Thrown;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.core.sandbox.Usage;
import dev.fermata.core.workflow.Execution;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Guards the calls of one thread. That thread only publishes each call; the {@link Watchdog}'s
 * thread samples it, asks it to stop, and as a last resort sends it an asynchronous error.
 *
 * <p>Invariant: the error never escapes from {@link #call}. The watchdog sends it only while the
 * thread is suspended with that call still published, and another only after the thread has run on
 * for a while. The thread withdraws the call inside the {@code try} that catches the error, and
 * lets a pending error arrive there.
 *
 * <p>Nothing that a program has thrown escapes either, and no error but the host's own.
 */
final class ThreadGuard implements Guard {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** One call. The watchdog writes its fields. */
  static final class Call {
    final String workflow;
    final Limits limits;
    final long bytesBefore;

    /** CPU time since the watchdog first saw it, without that of loading classes. */
    volatile long chargedNanos;

    volatile boolean shouldYield;
    volatile String location = Overrun.NOWHERE;
    final Oversight oversight = new Oversight();

    /** Set before the call is asked to stop. Whatever it returns is then discarded. */
    volatile @Nullable Overrun overrun;

    /** Whether it was sent an asynchronous error. */
    volatile boolean forced;

    // Only the watchdog's thread uses these fields.
    long firstSeenAtNanos;
    long firstCpuNanos;
    long lastCpuNanos;
    long fullCollectionsBefore;

    long askedAtNanos;

    Call(String workflow, Limits limits, long bytesBefore) {
      this.workflow = workflow;
      this.limits = limits;
      this.bytesBefore = bytesBefore;
    }
  }

  final Thread thread = Thread.currentThread();
  final long handle;
  volatile @Nullable Call current;

  /** True from before a call is published until after it has ended. */
  volatile boolean needsWatching;

  /** The call that the watchdog saw at its last tick. */
  @Nullable Call seen;

  /**
   * For each line at which that call was seen since the last forced error: its CPU time at first.
   */
  final Map<StackTraceElement, Long> seenAtNanos = new HashMap<>();

  private final Watchdog watchdog;
  private final Oversight idle = new Oversight();
  private @Nullable Object result;
  private @Nullable Throwable failure;

  ThreadGuard(Watchdog watchdog, long handle) {
    this.watchdog = watchdog;
    this.handle = handle;
  }

  @Override
  @SuppressWarnings({"unchecked", "NullAway"}) // The result is whatever the code returned.
  public <T> T call(Usage usage, Limits limits, Supplier<T> code) {
    var call = new Call(usage.workflow(), limits, THREADS.getCurrentThreadAllocatedBytes());
    Frames.overseeBy(call.oversight);
    needsWatching = true;
    watchdog.wake();
    try {
      runPublished(call, code);
      if (call.forced) {
        Thread.sleep(1); // An error that is still pending arrives here at the latest.
      }
    } catch (UnknownError | InterruptedException stop) {
      current = null;
    }
    Frames.overseeBy(idle);
    needsWatching = false;
    var value = result;
    var thrown = failure;
    result = failure = null;
    long bytes = THREADS.getCurrentThreadAllocatedBytes() - call.bytesBefore;
    usage.add(NANOSECONDS.toMillis(call.chargedNanos), bytes);

    var overrun = overrunOf(call, thrown, bytes);
    if (overrun != null) {
      var _ = Thread.interrupted();
      Frames.reset();
      watchdog.overran(overrun);
      throw overrun;
    }
    return switch (thrown) {
      case null -> (T) value;
      case RuntimeException unchecked -> throw unchecked;
      case Error error -> throw error;
      default -> throw new IllegalStateException(thrown);
    };
  }

  private void runPublished(Call call, Supplier<?> code) {
    try {
      current = call;
      result = contained(code);
    } catch (Throwable thrown) {
      failure = thrown;
    }
    current = null;
  }

  /**
   * Replaces what the code throws by a plain exception. That is done while the call is published,
   * since describing a program's exception runs the program.
   */
  private static @Nullable Object contained(Supplier<?> code) {
    try {
      return code.get();
    } catch (Execution.DamagedCheckpoint damage) {
      throw damage;
    } catch (Throwable thrown) {
      Thrown.admit(thrown);
      var plain = new IllegalStateException(Thrown.describe(thrown));
      if (!Thrown.hasProgramsClass(thrown)) {
        plain.setStackTrace(thrown.getStackTrace());
      }
      throw plain;
    }
  }

  private @Nullable Overrun overrunOf(Call call, @Nullable Throwable thrown, long bytes) {
    if (call.overrun != null) {
      return call.overrun;
    }
    var error = thrown instanceof VirtualMachineError ? thrown : call.oversight.jvmError();
    if (error != null) {
      var location = Overrun.locationIn(error.getStackTrace(), call.location);
      if (error instanceof OutOfMemoryError) {
        return heapFull(location);
      } else if (error instanceof StackOverflowError) {
        return new Overrun(true, location, "a thread's stack");
      } else if (!watchdog.isJvmSound) {
        return Overrun.ofJvmError(location, error);
      }
    }
    return bytes > call.limits.bytes() ? tooManyBytes(call) : null;
  }

  static Overrun heapFull(String location) {
    long mebibytes = Runtime.getRuntime().maxMemory() >> 20;
    return new Overrun(true, location, "a heap of " + mebibytes + " MiB");
  }

  static Overrun tooManyBytes(Call call) {
    return new Overrun(true, call.location, "its share of the node's memory");
  }

  long cpuNanos() {
    return THREADS.getThreadCpuTime(thread.threadId());
  }

  long allocatedBytes() {
    return THREADS.getThreadAllocatedBytes(thread.threadId());
  }

  @Override
  public boolean shouldYield() {
    var call = current;
    return call != null && call.shouldYield;
  }

  @Override
  public boolean isHeapLow() {
    return watchdog.isHeapLow();
  }
}
