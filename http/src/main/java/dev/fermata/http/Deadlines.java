package dev.fermata.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Times out requests that begin to arrive and do not finish. Every byte received extends a
 * request's deadline a little, so a slow upload survives and a Slowloris attack does not. Time is
 * counted in ticks, so a pause of this process times out no request.
 */
final class Deadlines {
  private static final int TICKS = 10;

  /** The slowest upload that never runs out of time. */
  private static final long MIN_BYTES_PER_SECOND = 1_000;

  /** The deadline of one request. */
  final class Deadline {
    private final Runnable onExpiry;
    private final Runnable onEnd;
    private long leftMillis = timeoutMillis;

    private Deadline(Runnable onExpiry, Runnable onEnd) {
      this.onExpiry = onExpiry;
      this.onEnd = onEnd;
    }

    void received(int bytes) {
      leftMillis = Math.min(timeoutMillis, leftMillis + bytes * 1_000L / MIN_BYTES_PER_SECOND);
    }

    /** Stops the deadline, and returns whether it was still running. */
    boolean cancel() {
      boolean wasRunning = running.remove(this);
      if (wasRunning) {
        onEnd.run();
      }
      return wasRunning;
    }
  }

  private final ConnectionLoop loop;
  private final long timeoutMillis;
  private final Set<Deadline> running = new LinkedHashSet<>();
  private boolean ticking;

  Deadlines(ConnectionLoop loop, long timeoutMillis) {
    this.loop = loop;
    this.timeoutMillis = timeoutMillis;
  }

  /**
   * @param onEnd runs once, when the deadline expires or is cancelled
   */
  Deadline start(Runnable onExpiry, Runnable onEnd) {
    var deadline = new Deadline(onExpiry, onEnd);
    running.add(deadline);
    tickLater();
    return deadline;
  }

  private void tickLater() {
    if (!ticking && !running.isEmpty()) {
      ticking = true;
      var _ =
          loop.thread().schedule(() -> loop.run(this::tick), timeoutMillis / TICKS, MILLISECONDS);
    }
  }

  private void tick() {
    ticking = false;
    running.forEach(deadline -> deadline.leftMillis -= timeoutMillis / TICKS);
    for (var late : running.stream().filter(deadline -> deadline.leftMillis < 0).toList()) {
      if (late.cancel()) {
        late.onExpiry.run();
      }
    }
    tickLater();
  }
}
