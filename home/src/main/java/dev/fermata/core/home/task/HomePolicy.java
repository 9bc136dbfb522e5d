package dev.fermata.core.home.task;

import dev.fermata.core.schema.Purge;
import dev.fermata.core.tuple.TimedIds;
import java.time.Duration;

/**
 * The operator's settings for homes.
 *
 * @param journalRetention how long a finished workflow's journal and answers are kept
 * @param outcomeRetention how long its outcome is kept; after that a repeat is refused
 * @param maxJournalBytes how many bytes of those journals a shard keeps, before compression; 0 for
 *     no limit
 * @param maxOutcomeBytes the same for outcomes
 * @param runElsewhere whether workflows run on other nodes than their home's leader even when every
 *     node leads a shard. That adds network hops, and takes load off the leaders
 */
public record HomePolicy(
    Duration journalRetention,
    Duration outcomeRetention,
    long maxJournalBytes,
    long maxOutcomeBytes,
    boolean runElsewhere) {
  public static final HomePolicy DEFAULT =
      new HomePolicy(Duration.ofDays(1), Duration.ofDays(7), false);

  /** A client may wait this long before it repeats a request, and must then find its outcome. */
  private static final Duration MIN_OUTCOME_RETENTION = Duration.ofMinutes(2);

  /** Being shorter than the usual retention of outcomes, it lets most such ids go with those. */
  private static final Duration MAX_LIFETIME_OF_TIMED_IDS = Duration.ofDays(1);

  public HomePolicy {
    if (journalRetention.toSeconds() < 1 || outcomeRetention.compareTo(journalRetention) < 0) {
      throw new IllegalArgumentException(
          "Keep journals for at least a second, and outcomes for at least as long as journals.");
    }
    if (maxJournalBytes < 0 || maxOutcomeBytes < 0) {
      throw new IllegalArgumentException("A retention in bytes cannot be negative.");
    }
  }

  /** With no limit on bytes. */
  public HomePolicy(Duration journalRetention, Duration outcomeRetention, boolean runElsewhere) {
    this(journalRetention, outcomeRetention, 0, 0, runElsewhere);
  }

  /** For how long after its time a timed id can surely start something. */
  public Duration lifetimeOfTimedIds() {
    return Duration.ofMillis(
        Math.clamp(
            outcomeRetention.toMillis(),
            TimedIds.CLOCK_TOLERANCE.toMillis(),
            MAX_LIFETIME_OF_TIMED_IDS.toMillis()));
  }

  /** What is to be purged at this shard time. */
  public Purge purgeAt(long now) {
    return Purge.newBuilder()
        .setJournalsBefore(now - journalRetention.toMillis())
        .setOutcomesBefore(now - outcomeRetention.toMillis())
        .setMaxJournalBytes(maxJournalBytes)
        .setMaxOutcomeBytes(maxOutcomeBytes)
        .setExcessOutcomesBefore(now - MIN_OUTCOME_RETENTION.toMillis())
        .setKeepsIds(true)
        .build();
  }
}
