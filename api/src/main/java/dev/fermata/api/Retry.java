package dev.fermata.api;

import static java.util.Collections.max;
import static java.util.Collections.min;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * When an idempotent call is sent again, always under the same {@code Idempotency-Key}. The wait
 * doubles with each failed attempt, is shortened at random by up to a half, and is never shorter
 * than the service's {@code Retry-After}. It takes no thread and outlasts a failover.
 *
 * <pre>{@code
 * CHARGE.keyed().retrying(Retry.upTo(5).on(409, 503).backoff(ofSeconds(1), ofMinutes(1)))
 * }</pre>
 *
 * @param attempts how many responses with a retried status end the call, the last being its
 *     failure. A broken connection does not count, nor does a 409 that follows an unknown outcome.
 *     An after-commit call has no such limit
 * @param statuses those that are retried; empty for 408, 429 and 5xx
 */
public record Retry(
    int attempts, List<Integer> statuses, Duration firstBackoff, Duration longestBackoff) {

  private static final Retry STANDARD =
      new Retry(10, List.of(), Duration.ofMillis(100), Duration.ofSeconds(10));

  /** Refuses a policy that could not be followed. */
  public Retry {
    statuses = List.copyOf(statuses);
    if (attempts < 1) {
      throw new IllegalArgumentException("A call needs at least 1 attempt, not " + attempts + ".");
    }
    if (statuses.size() > 300
        || !(statuses.isEmpty() || (min(statuses) >= 300 && max(statuses) <= 599))) {
      throw new IllegalArgumentException("Only statuses from 300 to 599 can be retried.");
    }
    if (firstBackoff.isNegative()
        || firstBackoff.isZero()
        || longestBackoff.compareTo(firstBackoff) < 0) {
      throw new IllegalArgumentException(
          "The first backoff must be positive, and the longest at least as long.");
    }
  }

  /** What idempotent calls have by default: 10 attempts, with waits from 100 ms to 10 s. */
  public static Retry standard() {
    return STANDARD;
  }

  /** The standard policy with another number of attempts. With 1, no status is retried. */
  public static Retry upTo(int attempts) {
    return new Retry(attempts, STANDARD.statuses, STANDARD.firstBackoff, STANDARD.longestBackoff);
  }

  /** Retries these statuses, in place of 408, 429 and 5xx. */
  public Retry on(int... retried) {
    if (retried.length == 0) {
      throw new IllegalArgumentException("Name a status. To retry none, use Retry.upTo(1).");
    }
    var list = Arrays.stream(retried).boxed().toList();
    return new Retry(attempts, list, firstBackoff, longestBackoff);
  }

  /** Waits about {@code first} after the first failed attempt, and never over {@code longest}. */
  public Retry backoff(Duration first, Duration longest) {
    return new Retry(attempts, statuses, first, longest);
  }
}
