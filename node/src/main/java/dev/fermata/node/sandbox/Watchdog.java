package dev.fermata.node.sandbox;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.node.sandbox.ThreadGuard.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that preempts a user's code in three steps. A call that is seen at two ticks in a row is
 * asked to yield. A call that exceeds its limits is asked to stop, which a program does at its next
 * method or loop. One that stays in a loop inside the JDK instead is stopped by force. Limits are
 * in CPU time, so a busy or frozen machine triggers nothing.
 */
public final class Watchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);

  private static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  /** The faster tick for a second after an overrun, when more are likely and limits are low. */
  private static final long ALERT_TICK_NANOS = MILLISECONDS.toNanos(2);

  private static final long ALERT_NANOS = SECONDS.toNanos(1);

  /** A call that has lasted this long is reported, in case it crashes the process. */
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(50);

  /** CPU time beyond its limit, after which a call is taken to be unstoppable. */
  private static final long STUCK_MILLIS = 10_000;

  /**
   * A call is forced only at a line where it was seen this much CPU time earlier. It is then in a
   * loop, whose classes are initialized. At a line that runs for the first time, the JVM may be on
   * its way into a static initializer that no stack shows yet, and the error would break that
   * class.
   */
  private static final long LOOP_NANOS = MILLISECONDS.toNanos(10);

  /**
   * The CPU time in which a call may come to a check. It is short, since a leak grows meanwhile.
   */
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(2);

  /**
   * A call that has allocated this much within a tick is forced at once. The JVM suspends it as it
   * gets its array, and the next may be twice as large, and hold up the whole process for seconds.
   */
  private static final long HUGE_BYTES = 32 << 20;

  /** A long loop has many lines, so each tick looks this often for one that it knows. */
  private static final int LOOKS_PER_TICK = 8;

  private static final long LOOK_NANOS = MICROSECONDS.toNanos(50);

  /** Waking it costs a lane as much as a tick costs this thread, so it sleeps only in a lull. */
  private static final int QUIET_TICKS_BEFORE_SLEEP = 25;

  /** Receives the watchdog's events. */
  public interface Listener {
    /** Reports the workflows whose calls are slow now. Called on every change. */
    default void slow(List<String> workflows) {}

    /** Reports that a call ended at a limit. Called on the thread that made the call. */
    default void overran(Overrun overrun) {}

    /** A call is far beyond its limit and cannot be stopped. Only ending the process helps. */
    void stuck(String workflow, String location);
  }

  private final Listener listener;

  /**
   * Whether an error of this JVM can be blamed on the program that met it. In a node it cannot: an
   * earlier forced stop, stack overflow or full heap may have broken a class for good.
   */
  final boolean isJvmSound;

  final @Nullable Jvmti jvmti = Shared.JVMTI;

  private final List<ThreadGuard> guards = new CopyOnWriteArrayList<>();
  private final ThreadLocal<ThreadGuard> own = ThreadLocal.withInitial(this::register);
  private volatile long alertUntilNanos = System.nanoTime();
  private final Thread thread;

  /** Whether no call has begun since the last tick. */
  private volatile boolean quiet;

  private long quietTicks;
  private volatile boolean asleep;
  private volatile boolean closed;
  private List<String> slow = List.of();

  public Watchdog(Listener listener) {
    this(listener, false);
  }

  /** For a process that is replaced after its first overrun. */
  static Watchdog inSandbox(Listener listener) {
    return new Watchdog(listener, true);
  }

  private Watchdog(Listener listener, boolean isJvmSound) {
    this.listener = listener;
    this.isJvmSound = isJvmSound;
    thread = Thread.ofPlatform().daemon().name("watchdog").start(this::watch);
  }

  /** Does the slow part of starting a watchdog, so that a process can do it ahead, in parallel. */
  public static void prepare() {
    var _ = Shared.JVMTI;
  }

  /** State shared by all watchdogs of a JVM. Only one JVM TI client may suspend threads. */
  private static final class Shared {
    static final HeapGauge HEAP = new HeapGauge();
    static final @Nullable Jvmti JVMTI = connect();

    private static @Nullable Jvmti connect() {
      try {
        var jvmti = new Jvmti();
        stopOneThread(jvmti, Thread::onSpinWait);
        return jvmti;
      } catch (RuntimeException | LinkageError e) {
        LOG.warn("This JVM cannot stop a thread, so a runaway workflow will end the process", e);
        return null;
      }
    }
  }

  /**
   * Stops a test thread. This checks that stopping works, and links all code that later runs while
   * a thread is suspended, since that thread may hold a lock which linking needs.
   *
   * @param beforeParking work for that thread, with which a test can slow it down. It must not be
   *     code of {@link Shared}, which that thread cannot run until this method has returned
   */
  static void stopOneThread(Jvmti jvmti, Runnable beforeParking) {
    var handle = new CompletableFuture<Long>();
    var stopped = new CompletableFuture<Boolean>();
    Runnable victim =
        () -> {
          try {
            handle.complete(jvmti.currentThread());
            beforeParking.run();
            while (true) {
              LockSupport.park();
            }
          } catch (RuntimeException e) {
            handle.completeExceptionally(e);
          } catch (UnknownError _) {
            stopped.complete(true);
          }
        };
    var thread = Thread.ofPlatform().daemon().start(victim);
    long target = handle.join();
    // Before it has parked it may be initializing a class, which a stop would break for good.
    while (thread.getState() != Thread.State.WAITING) {
      LockSupport.parkNanos(ALERT_TICK_NANOS);
    }
    if (!jvmti.suspend(target)) {
      throw new IllegalStateException("a thread could not be suspended");
    }
    var _ = StackSample.of(thread.getStackTrace());
    jvmti.stop(target);
    jvmti.resume(target);
    stopped.join();
  }

  /** The calling thread's guard. The thread should last as long as the process. */
  public Guard guard() {
    return own.get();
  }

  private ThreadGuard register() {
    var guard = new ThreadGuard(this, jvmti == null ? 0 : jvmti.currentThread());
    guards.add(guard);
    return guard;
  }

  boolean isHeapLow() {
    return Shared.HEAP.isLow();
  }

  void overran(Overrun overrun) {
    alertUntilNanos = System.nanoTime() + ALERT_NANOS;
    listener.overran(overrun);
  }

  /** A guard calls this before each call. */
  void wake() {
    if (quiet) {
      quiet = false;
      if (asleep) {
        LockSupport.unpark(thread);
      }
    }
  }

  /** On a node that runs no program, this thread does not tick. */
  private void sleepWhileQuiet() {
    quietTicks = quiet ? quietTicks + 1 : 0;
    if (quietTicks >= QUIET_TICKS_BEFORE_SLEEP
        && slow.isEmpty()
        && guards.stream().noneMatch(guard -> guard.needsWatching)) {
      asleep = true;
      while (quiet && !closed) {
        LockSupport.park();
      }
      asleep = false;
    }
    quiet = true;
  }

  private void watch() {
    while (!closed) {
      sleepWhileQuiet();
      LockSupport.parkNanos(
          alertUntilNanos - System.nanoTime() > 0 ? ALERT_TICK_NANOS : TICK_NANOS);
      try {
        tick();
      } catch (OutOfMemoryError _) {
        // A program has filled the heap. It will get the same error, which frees the memory.
      }
    }
  }

  private void tick() {
    long now = System.nanoTime();
    var slowNow = new ArrayList<String>(0);
    for (var guard : guards) {
      var call = guard.current;
      if (call != null && call != guard.seen) {
        call.firstSeenAtNanos = now;
        guard.seenAtNanos.clear();
        call.fullCollectionsBefore = Shared.HEAP.fullCollections();
        call.firstCpuNanos = call.lastCpuNanos = guard.cpuNanos();
      } else if (call != null && now - call.firstSeenAtNanos > SLOW_NANOS) {
        slowNow.add(call.workflow);
      }
    }
    // Report first, since sampling a stack blocks while its thread is inside the JVM.
    if (!slowNow.equals(slow)) {
      slow = slowNow;
      listener.slow(slowNow);
    }
    for (var guard : guards) {
      var call = guard.current;
      if (call != null && call == guard.seen) {
        sample(guard, call);
      }
      guard.seen = call != null && call.firstSeenAtNanos != 0 ? call : null;
    }
  }

  private void sample(ThreadGuard guard, Call call) {
    call.shouldYield = true;
    long bytesAtTick = guard.allocatedBytes();
    var stack = guard.thread.getStackTrace();
    long cpuNanos = guard.cpuNanos();
    long bytes = guard.allocatedBytes() - call.bytesBefore;
    if (guard.current != call) {
      return;
    }
    if (StackSample.of(stack) != StackSample.LOADING) {
      long charged = call.chargedNanos; // No other thread writes it.
      call.chargedNanos = charged + cpuNanos - call.lastCpuNanos;
    }
    call.lastCpuNanos = cpuNanos;
    call.location = Overrun.locationIn(stack, call.location);
    var _ = isInLoop(guard, call, stack);

    var limits = call.limits;
    long maxMillis =
        limits.runawayLines().contains(call.location)
            ? limits.runawayCpuMillis()
            : limits.cpuMillis();
    if (NANOSECONDS.toMillis(cpuNanos - call.firstCpuNanos) - limits.cpuMillis() > STUCK_MILLIS) {
      listener.stuck(call.workflow, call.location);
    } else if (call.overrun != null) {
      alertUntilNanos = System.nanoTime() + ALERT_NANOS;
    } else if (bytes > limits.bytes()) {
      requestStop(call, ThreadGuard.tooManyBytes(call));
    } else if (Shared.HEAP.hasFilledSince(call.fullCollectionsBefore)) {
      requestStop(call, ThreadGuard.heapFull(call.location));
    } else if (NANOSECONDS.toMillis(call.chargedNanos) >= maxMillis) {
      var limit = Math.max(0, maxMillis) + " ms of CPU time without waiting";
      requestStop(call, new Overrun(false, call.location, limit));
    }
    if (call.overrun != null) {
      force(guard, call, bytesAtTick);
    }
  }

  private void requestStop(Call call, Overrun why) {
    alertUntilNanos = System.nanoTime() + ALERT_NANOS;
    call.askedAtNanos = call.chargedNanos;
    call.overrun = why;
    call.oversight.requestStop();
  }

  /** Notes where the call is, and returns whether it was there {@link #LOOP_NANOS} ago. */
  private static boolean isInLoop(ThreadGuard guard, Call call, StackTraceElement[] stack) {
    if (stack.length == 0) {
      return false;
    }
    Long first = guard.seenAtNanos.putIfAbsent(stack[0], call.chargedNanos);
    return first != null && call.chargedNanos - first >= LOOP_NANOS;
  }

  /**
   * Sends the call an error, unless that is unsafe right now. A later tick tries again, also if the
   * error was sent and some library has swallowed it.
   */
  private void force(ThreadGuard guard, Call call, long bytesAtTick) {
    for (int i = 0; i < LOOKS_PER_TICK && guard.current == call; i++) {
      if (tryToForce(guard, call, bytesAtTick)) {
        return;
      }
      LockSupport.parkNanos(LOOK_NANOS);
    }
  }

  private boolean tryToForce(ThreadGuard guard, Call call, long bytesAtTick) {
    if (jvmti == null || !jvmti.suspend(guard.handle)) {
      return false;
    }
    try {
      var stack = guard.thread.getStackTrace();
      boolean due =
          guard.allocatedBytes() - bytesAtTick >= HUGE_BYTES
              || (isInLoop(guard, call, stack)
                  && call.chargedNanos - call.askedAtNanos >= GRACE_NANOS);
      boolean safe = guard.current == call && due && StackSample.of(stack) == StackSample.STOPPABLE;
      if (safe) {
        call.forced = true;
        guard.seenAtNanos.clear();
        jvmti.stop(guard.handle);
      }
      return safe;
    } finally {
      jvmti.resume(guard.handle);
    }
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }
}
