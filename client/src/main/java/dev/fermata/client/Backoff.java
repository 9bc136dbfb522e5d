package dev.fermata.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** A time that doubles with each failure in a row, up to a limit. */
record Backoff(Duration first, Duration longest) {
  Duration after(int failures) {
    var time = first;
    for (int i = 0; i < failures && time.compareTo(longest) < 0; i++) {
      time = time.multipliedBy(2);
    }
    return time.compareTo(longest) < 0 ? time : longest;
  }

  /** Adds up to a half, so that requests that failed together do not return together. */
  static Duration withJitter(Duration time) {
    return time.plusNanos(ThreadLocalRandom.current().nextLong(time.toNanos() / 2 + 1));
  }
}
