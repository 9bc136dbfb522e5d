package dev.fermata.stubs;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/** Microseconds that start out as the wall clock's. Only a {@link ClockSync} moves them. */
public final class Clock {
  @SuppressWarnings("TimeInStaticInitializer") // Any moment serves to align the two clocks.
  public static final Clock LOCAL =
      new Clock(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000);

  private volatile long offsetMicros;

  private Clock(long offsetMicros) {
    this.offsetMicros = offsetMicros;
  }

  public long now() {
    return System.nanoTime() / 1000 + offsetMicros;
  }

  public void sleepUntil(long micros) {
    for (long left = micros - now(); left > 0; left = micros - now()) {
      LockSupport.parkNanos(left * 1000);
    }
  }

  synchronized void move(long micros) {
    offsetMicros += micros;
  }
}
