package dev.fermata.benchmarks.purchase;

import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Window;
import java.time.Duration;

/**
 * A load: its traffic, rate and duration.
 *
 * @param rate purchases a second
 * @param warmUp load before the measured window, which is checked but not timed
 */
public record Load(Traffic traffic, double rate, Duration warmUp, Duration duration, long seed) {

  public Load {
    if (!(rate > 0) || !duration.isPositive() || warmUp.isNegative()) {
      throw new IllegalArgumentException("The rate and the duration must be above zero.");
    }
  }

  /** The same traffic at another rate, with purchases of its own. */
  public Load at(double otherRate) {
    return new Load(traffic, otherRate, warmUp, duration, seed + 1);
  }

  /** The measured window of a trade that starts at this time. */
  public Window window(long start) {
    long from = start + traffic.approvalMillis() * 1000 + Await.micros(warmUp);
    return new Window(from, from + Await.micros(duration));
  }
}
