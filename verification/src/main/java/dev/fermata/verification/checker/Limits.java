package dev.fermata.verification.checker;

import java.time.Duration;

/**
 * The assumptions that the checker cannot derive from a history.
 *
 * @param minCommits a run in which fewer workflows committed proves nothing, and fails
 * @param clockError how far apart the clocks of the history's recorders may have been
 * @param inFlight how long a request may travel, an answer may take to be recorded, or a cluster
 *     may go on losing workers after a fault has ended
 */
public record Limits(long minCommits, Duration clockError, Duration inFlight) {

  /** For a history that was recorded on one clock. */
  public static Limits atLeast(long commits) {
    return new Limits(commits, Duration.ZERO, Duration.ofSeconds(3));
  }

  public Limits withClockError(Duration error) {
    return new Limits(minCommits, error, inFlight);
  }

  public Limits withInFlight(Duration time) {
    return new Limits(minCommits, clockError, time);
  }

  long clockErrorMicros() {
    return clockError.toNanos() / 1000;
  }

  long inFlightMicros() {
    return inFlight.toNanos() / 1000;
  }
}
