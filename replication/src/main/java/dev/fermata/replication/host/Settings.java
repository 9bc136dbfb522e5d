package dev.fermata.replication.host;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;

/**
 * The limits of a loop's replicas. A simulation shrinks them to reach the rare paths.
 *
 * @param batchBytes where an entry, an append and a chunk of a copy stop growing
 * @param cachedLogBytes how much of a group's applied log stays on the heap for slow followers
 * @param keptLogBytes how much of it stays on disk, so that a short absence needs no copy
 * @param absenceMillis how long all of it is kept for a member that is silent. A copy takes as long
 *     as the state is large, and until it is done the group cannot lose another replica
 * @param copyBytesPerSecond how fast the loop sends state, over all its copies
 * @param saveMillis how long a state may differ from what is written. A save stops its loop for as
 *     long as it takes, so many short ones are better for the tail than a few long ones
 * @param flushMillis how often a busy group's state is made durable, which bounds a restart's
 *     replay
 * @param backlogBytes the share of the heap that the loop has for its {@link Backlog}
 */
public record Settings(
    int batchBytes,
    int cachedLogBytes,
    long keptLogBytes,
    long absenceMillis,
    long copyBytesPerSecond,
    long saveMillis,
    long flushMillis,
    long backlogBytes,
    Set<Rule> rules) {
  public static final Settings DEFAULT =
      new Settings(
          512 << 10,
          1 << 20,
          8 << 20,
          120_000,
          48 << 20,
          250,
          5000,
          64 << 20,
          EnumSet.allOf(Rule.class));

  /**
   * So small that trimming, catching up from disk and copies in many chunks happen all the time.
   */
  public static final Settings TINY =
      new Settings(256, 1024, 2048, 600, 64 << 10, 200, 700, 64 << 10, EnumSet.allOf(Rule.class));

  public Settings {
    rules = Collections.unmodifiableSet(EnumSet.copyOf(rules));
  }

  /** These settings with one rule switched off, for tests. */
  public Settings without(Rule rule) {
    var remaining = EnumSet.copyOf(rules);
    remaining.remove(rule);
    return new Settings(
        batchBytes,
        cachedLogBytes,
        keptLogBytes,
        absenceMillis,
        copyBytesPerSecond,
        saveMillis,
        flushMillis,
        backlogBytes,
        remaining);
  }

  public Settings withBacklogBytes(long bytes) {
    return new Settings(
        batchBytes,
        cachedLogBytes,
        keptLogBytes,
        absenceMillis,
        copyBytesPerSecond,
        saveMillis,
        flushMillis,
        bytes,
        rules);
  }
}
