package dev.fermata.core.port.timing;

/** A time that doubles with each failure, up to so many doublings. */
public record Backoff(long firstMillis, int maxDoublings) {
  public long millisAfter(int failures) {
    return firstMillis << Math.min(failures, maxDoublings);
  }
}
