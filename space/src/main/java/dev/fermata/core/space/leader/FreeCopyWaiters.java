package dev.fermata.core.space.leader;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Wakes the takes that wait for copies which others have reserved. No count tells when one can go
 * on, since what is free differs between workflows. So each names the version of the channel that
 * it has read, and reads again after a change: the oldest first, in waves that double in size.
 *
 * <p>A plain take sleeps on while no copy is free. A choice does not, since it may go on to another
 * alternative once the copies are gone.
 */
final class FreeCopyWaiters {
  /** A version that has been forgotten only costs its reader another read. */
  private static final int MAX_VERSIONS = 20_000;

  /**
   * @param changes how many its line had seen when it came
   */
  private record Waiter(long changes, Runnable fire) {}

  private static final class Line {
    final SequencedSet<Waiter> takes = new LinkedHashSet<>();
    final SequencedSet<Waiter> choices = new LinkedHashSet<>();
    long changes;
    boolean waveIsDue;
  }

  private final DeadlineQueue deadlines;
  private final RandomGenerator random;
  private final Predicate<ChannelId> mayHaveFreeCopies;
  private final SequencedMap<ChannelId, Long> versions = new LinkedHashMap<>();
  private final Map<ChannelId, Line> lines = new HashMap<>();

  FreeCopyWaiters(
      DeadlineQueue deadlines, RandomGenerator random, Predicate<ChannelId> mayHaveFreeCopies) {
    this.deadlines = deadlines;
    this.random = random;
    this.mayHaveFreeCopies = mayHaveFreeCopies;
  }

  /** Never 0. */
  long versionOf(ChannelId channel) {
    long version = versions.computeIfAbsent(channel, _ -> random.nextLong() | 1);
    if (versions.size() > MAX_VERSIONS) {
      versions.pollFirstEntry();
    }
    return version;
  }

  boolean isCurrent(Claim claim) {
    var version = versions.get(claim.getPattern().getChannel());
    return version != null && version == claim.getVersion();
  }

  /** Returns what withdraws the claim. {@code fire} must do that too. */
  Runnable add(Claim claim, Runnable fire) {
    var channel = claim.getPattern().getChannel();
    var line = lines.computeIfAbsent(channel, _ -> new Line());
    var waiters = claim.getForTake() ? line.takes : line.choices;
    var waiter = new Waiter(line.changes, fire);
    waiters.add(waiter);
    return () -> {
      waiters.remove(waiter);
      if (line.takes.isEmpty() && line.choices.isEmpty()) {
        lines.remove(channel, line);
      }
    };
  }

  /** A commit has changed the channel, or one of its tickets has ended. */
  void changed(ChannelId channel) {
    if (!versions.isEmpty()) {
      versions.remove(channel);
    }
    var line = lines.isEmpty() ? null : lines.get(channel);
    if (line != null) {
      line.changes++;
      if (!line.waveIsDue) {
        line.waveIsDue = true;
        deadlines.nextSlice(() -> wave(channel, line, 1));
      }
    }
  }

  private void wave(ChannelId channel, Line line, int size) {
    boolean more = wake(line.choices, line, size);
    more |= mayHaveFreeCopies.test(channel) && wake(line.takes, line, size);
    line.waveIsDue = more;
    if (more) {
      int next = Math.min(2 * size, Watchers.SLICE);
      deadlines.after(deadlines.timings().shard().waveMillis, () -> wave(channel, line, next));
    }
  }

  /** Returns whether any are left that came before the latest change. */
  private static boolean wake(SequencedSet<Waiter> waiters, Line line, int most) {
    for (int left = most;
        !waiters.isEmpty() && waiters.getFirst().changes() < line.changes;
        left--) {
      if (left == 0) {
        return true;
      }
      waiters.getFirst().fire().run();
    }
    return false;
  }
}
