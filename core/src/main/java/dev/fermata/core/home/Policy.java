package dev.fermata.core.home;

import java.time.Duration;

/**
 * What an operator can choose about homes.
 *
 * @param journalRetention how long a finished workflow's journal and answers are kept
 * @param outcomeRetention how long its id and outcome are kept; after that the id is free again
 * @param runElsewhere whether workflows run on other nodes than their home's leader even when every
 *     node leads a shard. It costs hops, and spares the leaders
 */
public record Policy(Duration journalRetention, Duration outcomeRetention, boolean runElsewhere) {
  public static final Policy DEFAULT = new Policy(Duration.ofDays(1), Duration.ofDays(7), false);

  public Policy {
    if (journalRetention.toSeconds() < 1 || outcomeRetention.compareTo(journalRetention) < 0) {
      throw new IllegalArgumentException(
          "Keep journals for at least a second, and outcomes for at least as long as journals.");
    }
  }
}
