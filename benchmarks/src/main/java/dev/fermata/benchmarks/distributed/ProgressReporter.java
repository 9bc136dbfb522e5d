package dev.fermata.benchmarks.distributed;

import dev.fermata.stubs.Clock;
import dev.fermata.stubs.Due;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Outcome;
import dev.fermata.verification.history.Event.Refusal;
import dev.fermata.verification.history.Event.Submission;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.HdrHistogram.Recorder;

/** Tells how a share is doing while it runs. The figures that count come from the histories. */
public final class ProgressReporter implements Consumer<Event>, AutoCloseable {
  private static final long BEAT_SECONDS = 5;
  private static final long SATURATED_MEDIAN_MICROS = 1_000_000;
  private static final double SATURATED_REFUSALS = 0.05;

  private final Recorder waits = new Recorder(2);
  private final AtomicLong submitted = new AtomicLong();
  private final AtomicLong refused = new AtomicLong();
  private final AtomicLong open = new AtomicLong();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("pulse").factory());
  private volatile boolean saturated;

  @SuppressWarnings("FutureReturnValueIgnored") // Prints progress at intervals until it is closed.
  public ProgressReporter() {
    timer.scheduleAtFixedRate(this::beat, BEAT_SECONDS, BEAT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void accept(Event event) {
    if (event instanceof Submission) {
      submitted.incrementAndGet();
      open.incrementAndGet();
    } else if (event instanceof Refusal) {
      refused.incrementAndGet();
      open.decrementAndGet();
    } else if (event instanceof Outcome outcome) {
      open.decrementAndGet();
      Due.of(outcome.workflow())
          .ifPresent(due -> waits.recordValue(Math.max(0, outcome.seenAt() - due)));
    }
  }

  /**
   * Whether the cluster was so far behind at the last report that a higher rate would show nothing.
   */
  public boolean isSaturated() {
    return saturated;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void beat() {
    var lately = waits.getIntervalHistogram();
    long offered = submitted.getAndSet(0);
    long refusals = refused.getAndSet(0);
    long median = lately.getValueAtPercentile(50);
    saturated = median > SATURATED_MEDIAN_MICROS || refusals > offered * SATURATED_REFUSALS;
    System.out.printf(
        "%tT  %d/s offered, %d refused, %d open; p50 %.1f  p99 %.1f  max %.0f ms%n",
        Clock.LOCAL.now() / 1000,
        offered / BEAT_SECONDS,
        refusals,
        open.get(),
        median / 1e3,
        lately.getValueAtPercentile(99) / 1e3,
        lately.getMaxValue() / 1e3);
  }
}
