package dev.fermata.node.sandbox;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.management.ThreadMXBean;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.core.sandbox.Usage;
import java.lang.management.ManagementFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Guards the calls of one thread. That thread only publishes each call; the {@link Watchdog}'s
 * thread samples it, and stops it with an asynchronous error.
 *
 * <p>Invariant: the error never escapes from {@link #call}. The watchdog sends at most one for a
 * call, and only while the thread is suspended with that call still published. The thread withdraws
 * the call inside the {@code try} that catches the error, and lets a pending error arrive there.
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
    volatile @Nullable Overrun overrun;
    volatile boolean stopped;

    // Only the watchdog's thread uses these fields.
    long firstSeenAtNanos;
    long firstCpuNanos;
    long lastCpuNanos;
    long fullCollectionsBefore;

    Call(String workflow, Limits limits, long bytesBefore) {
      this.workflow = workflow;
      this.limits = limits;
      this.bytesBefore = bytesBefore;
    }
  }

  final Thread thread = Thread.currentThread();
  final long handle;
  volatile @Nullable Call current;

  /** The call that the watchdog saw at its last tick. */
  @Nullable Call seen;

  private final Watchdog watchdog;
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
    try {
      runPublished(call, code);
      if (call.stopped) {
        Thread.sleep(1); // An error that is still pending arrives here at the latest.
      }
    } catch (UnknownError | InterruptedException stop) {
      current = null;
    }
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
      result = code.get();
    } catch (Throwable thrown) {
      failure = thrown;
    }
    current = null;
  }

  private static @Nullable Overrun overrunOf(Call call, @Nullable Throwable thrown, long bytes) {
    if (call.stopped) {
      return call.overrun;
    }
    if (thrown instanceof OutOfMemoryError) {
      return heapFull(Overrun.locationIn(thrown.getStackTrace(), call.location));
    }
    if (thrown instanceof StackOverflowError) {
      var location = Overrun.locationIn(thrown.getStackTrace(), call.location);
      return new Overrun(true, location, "a thread's stack");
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
